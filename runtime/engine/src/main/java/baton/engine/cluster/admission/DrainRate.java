package baton.engine.cluster.admission;

/**
 * How fast batches empty the admission queue. Only times in which it had a backlog count, since at
 * others the rate is that of the clients.
 */
final class DrainRate {
  /** About how far back it remembers. */
  private static final int WINDOW_MILLIS = 4_000;

  private double count;
  private double millis;

  // Of the last sub-batch.
  private long takenMillis;
  private int takenCount;
  private int limit;
  private boolean hasLeftBacklog;

  void took(int takenNow, int limitNow, boolean leavesBacklog, long nowMillis) {
    if (hasLeftBacklog) {
      double kept = millis > WINDOW_MILLIS ? 0.5 : 1;
      count = kept * count + Math.max(0, takenCount);
      millis = kept * millis + nowMillis - takenMillis;
    }
    takenMillis = nowMillis;
    takenCount = takenNow;
    limit = limitNow;
    hasLeftBacklog = leavesBacklog;
  }

  void heldBack(long nowMillis) {
    if (!hasLeftBacklog) {
      took(0, limit, true, nowMillis);
    }
  }

  /** The time until the next sub-batch says nothing of the rate. */
  void interrupted() {
    hasLeftBacklog = false;
  }

  int subBatchLimit() {
    return limit;
  }

  /** How many submissions would be taken in that time, and at least one sub-batch of them. */
  long countWithin(long someMillis) {
    return millis == 0 ? Long.MAX_VALUE : Math.max(limit, (long) (count * someMillis / millis));
  }
}
