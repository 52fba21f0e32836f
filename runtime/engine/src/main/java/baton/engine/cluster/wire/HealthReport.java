package baton.engine.cluster.wire;

import baton.steps.bytes.Tag;

/**
 * What a member has measured about itself.
 *
 * @param stalledPercent a hint: for how long its disk or its load of the code has made no progress,
 *     in percent of the limit on that
 * @param pausedPercent a hint: the sum of its recent pauses, in percent of the limit on that
 * @param hasRestedEnough a hint: whether a resting member may work again, once it is well
 */
public record HealthReport(
    @Tag(1) int worker,
    @Tag(2) SpeedSample speed,
    @Tag(3) LogReachability reachability,
    @Tag(4) long stalledPercent,
    @Tag(5) long pausedPercent,
    @Tag(6) boolean hasRestedEnough) {
  /**
   * One window of about a second, in percent of its length.
   *
   * @param window counts from one in each generation
   * @param diskBehindPercent with a snapshot waiting for nothing but this worker's disk
   * @param latencyMicros to its peers, by {@link RoundTrips}, or {@link #UNMEASURED}
   * @param hostRunningPercent as {@code runningPercent}, but of its host's thread and not its own
   * @param answerMicros a hint: how long its own thread usually waits for the answer to a ping, or
   *     {@link #UNMEASURED}. It is zero from a worker of 0.4.0
   */
  public record SpeedSample(
      @Tag(1) int window,
      @Tag(2) int runningPercent,
      @Tag(3) int heldUpPercent,
      @Tag(4) int diskBehindPercent,
      @Tag(5) long cpuProbeNanos,
      @Tag(6) long latencyMicros,
      @Tag(7) int hostRunningPercent,
      @Tag(8) int hostHeldUpPercent,
      @Tag(9) long answerMicros) {
    public static final long UNMEASURED = Long.MAX_VALUE;
  }

  /**
   * For how long its probes of the log have all succeeded promptly, or none has succeeded.
   *
   * @param isTroubled whether its real work with the log is failing
   */
  public record LogReachability(
      @Tag(1) boolean isTroubled, @Tag(2) long reachedMillis, @Tag(3) long unreachedMillis) {}
}
