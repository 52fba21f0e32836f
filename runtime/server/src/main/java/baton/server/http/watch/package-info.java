/**
 * Repeats reads for the clients that watch them, and sends each new result as an event.
 *
 * <p>{@code WatchTable} repeats a read once for all its watchers. Each watcher has only a digest of
 * its last result, and no queue.
 */
package baton.server.http.watch;
