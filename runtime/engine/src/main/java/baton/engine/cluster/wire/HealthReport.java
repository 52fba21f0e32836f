package baton.engine.cluster.wire;

/** What a member has measured about itself. */
public record HealthReport(int worker, SpeedSample speed, LogReachability reachability) {
  /**
   * One window of about a second, in percent of its length.
   *
   * @param window counts from one in each generation
   * @param diskBehindPercent with a snapshot waiting for nothing but this worker's disk
   * @param latencyMicros to its peers, by {@link RoundTrips}, or {@link #UNMEASURED}
   */
  public record SpeedSample(
      int window,
      int runningPercent,
      int heldUpPercent,
      int diskBehindPercent,
      long cpuProbeNanos,
      long latencyMicros) {
    public static final long UNMEASURED = Long.MAX_VALUE;
  }

  /**
   * For how long its probes of the log have all succeeded promptly, or none has succeeded.
   *
   * @param isTroubled whether its real work with the log is failing
   */
  public record LogReachability(boolean isTroubled, long reachedMillis, long unreachedMillis) {}
}
