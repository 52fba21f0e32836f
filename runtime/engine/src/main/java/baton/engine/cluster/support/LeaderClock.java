package baton.engine.cluster.support;

/**
 * A member's estimate of the leader's {@link ClusterClock}: the last reading that it heard, plus
 * the time since. A reading takes time to arrive, so the estimate is behind unless that clock has
 * just been set back, and then the next reading corrects it.
 */
public final class LeaderClock {
  private final WorkerClock clock;
  private boolean isKnown;
  private long offsetMillis;

  public LeaderClock(WorkerClock clock) {
    this.clock = clock;
  }

  public void heard(long millis) {
    isKnown = true;
    offsetMillis = millis - clock.realMillis();
  }

  public boolean isKnown() {
    return isKnown;
  }

  /** Zero until a reading has arrived. */
  public long millis() {
    return isKnown ? clock.realMillis() + offsetMillis : 0;
  }
}
