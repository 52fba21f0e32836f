/**
 * Membership and leader election. Every change, planned or not, starts a new generation. Timeouts
 * decide only when a worker tries to start one, and the order of the control log decides who
 * succeeds.
 *
 * <p>The next generation drops whatever is not in a snapshot or a {@code SettledCut}, and replays
 * the input with the code that first ran it. A planned change replays nothing: owners first send
 * their deltas to the workers that will gain partitions, and requests then stop for one small
 * snapshot. If all members leave, they stop after such a snapshot. {@code PauseTimeline} times each
 * stage.
 *
 * <p>A worker that cannot reach the leader appends a <em>leader probe</em>, which asks it to show
 * through the log that it is alive. An <em>incarnation</em> is a random number that tells one start
 * of a process from the next.
 */
package baton.engine.cluster.membership;
