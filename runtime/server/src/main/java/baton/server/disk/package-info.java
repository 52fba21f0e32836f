/**
 * A worker's copy of the last snapshot, on its own disk. It is a cache: the log can rebuild it.
 *
 * <p>Records are appended to mapped files, and a hash table for each partition says where the
 * latest of each key lies. Only a table's recent part is on the heap, and the tables are rebuilt at
 * every start.
 */
package baton.server.disk;
