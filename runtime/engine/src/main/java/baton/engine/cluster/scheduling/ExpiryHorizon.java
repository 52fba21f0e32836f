package baton.engine.cluster.scheduling;

/**
 * The leader's choice of the date before which request IDs have expired. It stays the retention
 * period behind the wall clock, but moves at most twice as fast as monotonic time. So a clock that
 * jumps ahead does not expire every ID at once, and the horizon waits for the true time once the
 * clock is put right.
 */
public final class ExpiryHorizon {
  private static final int MAX_SPEED = 2;

  private final long keptMillis;
  private final long loggedTimeMillis;
  private long millis;
  private long movedAtMillis;

  /**
   * @param keptMillis zero if the horizon is to stay where it is
   * @param loggedTimeMillis that of the last batch in the log, or zero if there is none
   */
  public ExpiryHorizon(
      long keptMillis, long loggedMillis, long loggedTimeMillis, long monotonicMillis) {
    this.keptMillis = keptMillis;
    this.loggedTimeMillis = loggedTimeMillis;
    millis = loggedMillis;
    movedAtMillis = monotonicMillis;
  }

  public long advance(long wallMillis, long monotonicMillis) {
    if (keptMillis > 0) {
      long from = millis > 0 ? millis : firstMillis(wallMillis);
      long reach = from + MAX_SPEED * (monotonicMillis - movedAtMillis);
      millis = Math.max(millis, Math.min(reach, wallMillis - keptMillis));
      movedAtMillis = monotonicMillis;
    }
    return millis;
  }

  /**
   * The first horizon goes by the time of the last logged batch if there is one, so that one wrong
   * clock cannot start it too far ahead.
   */
  private long firstMillis(long wallMillis) {
    return (loggedTimeMillis > 0 ? loggedTimeMillis : wallMillis) - keptMillis;
  }
}
