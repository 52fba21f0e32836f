/**
 * Taking snapshots. The leader orders a cut between two batches, each worker writes its changes to
 * the log in the background, and the snapshot is committed by a control record that names them all.
 *
 * <p>A snapshot holds no continuation, and pauses nothing. Each version carries the <em>epoch</em>
 * of its position, hosts save theirs before a later epoch overwrites them, and an owner cuts once
 * every actor has sent its barrier. Compressed deltas go to the log and straight to the standbys. A
 * base lets the log be trimmed once that holds three times the state, and the next generation goes
 * on with one that was interrupted ({@code UnfinishedBase}).
 *
 * <p>Between bases, owners merge deltas into {@code Layers}, which let the log be trimmed at a cost
 * that follows only what has changed ({@code BasePolicy}). Both lie apart from the deltas, in a
 * stream of their own or in a bucket.
 *
 * <p>The base as it was before the latest base or layer is kept as a <em>spare</em>, for restores
 * that are still reading it. A few {@code Checkpoint}s in each snapshot delay trimming for the
 * feed. Old copies of a value stay until bases and compaction pass them, which {@code
 * PurgeSchedule} makes them do by time.
 */
package baton.engine.cluster.snapshot;
