/** A worker's copy of the last snapshot, on its own disk. It is a cache: the log can rebuild it. */
package baton.server.disk;
