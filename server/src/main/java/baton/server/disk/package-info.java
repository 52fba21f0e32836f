/** A worker's copy of the last snapshot, in RocksDB. It is a cache: the log can rebuild it. */
package baton.server.disk;
