/**
 * A disk that does not sort. Entries are appended to mapped files, and a hash table for each
 * partition says where the latest of each key lies. The tables are rebuilt at every start.
 */
package baton.server.disk.hash;
