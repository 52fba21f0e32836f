/**
 * A disk that does not sort. Entries are appended to mapped files, and a hash table for each
 * partition says where the latest of each key lies. Only a table's recent part is on the heap, and
 * the tables are rebuilt at every start.
 */
package baton.server.disk.hash;
