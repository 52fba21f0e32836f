package baton.engine.cluster.port;

/**
 * Measurements of one of the worker's threads, for finding stragglers. The first two are totals
 * since it started.
 *
 * @param runningNanos on a processor
 * @param heldUpNanos neither running nor idle: stopped, throttled, collected, or waiting for a disk
 * @param cpuProbeNanos what a small computation takes at present, the same one on every worker
 */
public record ThreadTimes(long runningNanos, long heldUpNanos, long cpuProbeNanos) {
  public ThreadTimes since(ThreadTimes earlier) {
    return new ThreadTimes(
        runningNanos - earlier.runningNanos,
        Math.max(0, heldUpNanos - earlier.heldUpNanos),
        cpuProbeNanos);
  }
}
