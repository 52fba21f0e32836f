/**
 * Reads past snapshots and input from the log, for the feed, lists, exports and backups. It needs
 * no worker and writes nothing, so it adds nothing to a request's path. Everything here blocks.
 *
 * <p>Each delta's index names the snapshot before it, which is how a reader walks back. Whoever
 * reads all of the state fetches its parts through {@link baton.server.archive.PartPrefetcher}.
 */
package baton.server.archive;
