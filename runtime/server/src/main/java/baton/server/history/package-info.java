/**
 * Answers what a request did, by running it again. The log keeps input and snapshots, but no state
 * between two snapshots. So {@code Selection} first finds, from the keys that each batch logged,
 * the batches that matter and all that they read from. {@code Rerun} then follows just those keys
 * through the base and the deltas, and runs those batches in order.
 *
 * <p>A <em>stretch</em> is the input between two snapshots. Stretches are read and run side by
 * side. Each batch that runs again must give its logged digest, and a history must agree with every
 * snapshot, or the question is refused. Nothing here sends an effect, or writes to the log.
 */
package baton.server.history;
