/**
 * A worker's copy of the last snapshot, on its own disk. It is a cache: the log can rebuild it.
 *
 * <p>Records are appended to mapped files, and a hash table for each partition says where the
 * latest of each key lies. Only a table's recent part is on the heap, and the tables are rebuilt at
 * every start.
 *
 * <p>{@code IndexRebuild} does that on every core. Each record is compressed against a {@code
 * PrefixTemplate} of its file. A <em>segment</em> is one such file, and <em>compaction</em> copies
 * its live records out so that it can be deleted.
 */
package baton.server.disk;
