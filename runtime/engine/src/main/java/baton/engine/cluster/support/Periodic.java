package baton.engine.cluster.support;

/**
 * Tells a caller that runs on every tick whether its period has passed. It is due at once the first
 * time.
 */
public final class Periodic {
  private final WorkerClock clock;
  private long nextAt;

  public Periodic(WorkerClock clock) {
    this.clock = clock;
  }

  /** If it is time, also books the next turn. */
  public boolean isDue(long periodMillis) {
    if (clock.now() < nextAt) {
      return false;
    }
    restart(periodMillis);
    return true;
  }

  /** Books the next turn a whole period from now. */
  public void restart(long periodMillis) {
    nextAt = clock.now() + periodMillis;
  }
}
