/**
 * Keeps a copy of the state in PostgreSQL, for {@code baton sync}. It only reads the log.
 *
 * <p>Changes are copied into temporary tables as they come. One transaction then applies the last
 * change of each key, alters any table, and stores the mark that it has reached. So the copy is
 * always the state at one snapshot, and a sync that is killed goes on from the stored mark. {@link
 * baton.cli.sync.TableChanges} and {@link baton.cli.sync.ViewChanges} keep that true for a reader
 * whose snapshot is older than a deploy.
 */
package baton.cli.sync;
