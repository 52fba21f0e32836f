package baton.engine.cluster.admission;

import java.util.Arrays;

/**
 * The best rate at which a worker has lately answered, which it can thus be expected to reach
 * again. Periods without any answer are skipped, so a stall forgets nothing.
 */
final class AnswerRate {
  private static final int PERIOD_MILLIS = 250;
  private static final int PERIODS = 16;

  /** While a worker is frozen, the others still answer the few calls that do not need it. */
  private static final int TRICKLE_DIVISOR = 8;

  private final int[] counts = new int[PERIODS];
  private int newest;
  private int earlierBest;
  private long newestBeganMillis = Long.MIN_VALUE;
  private long busyMillis = Long.MIN_VALUE;

  void answered(int count, long nowMillis) {
    if (newestBeganMillis <= nowMillis - PERIOD_MILLIS) {
      newest = (newest + 1) % PERIODS;
      newestBeganMillis = nowMillis;
      counts[newest] = 0;
      earlierBest = Arrays.stream(counts).max().orElseThrow();
    }
    counts[newest] += count;
    if (counts[newest] >= earlierBest / TRICKLE_DIVISOR) {
      busyMillis = nowMillis;
    }
  }

  /** Whether it has answered more than a trickle. */
  boolean hasBeenBusySince(long millis) {
    return busyMillis >= millis;
  }

  double perMilli() {
    return (double) Math.max(earlierBest, counts[newest]) / PERIOD_MILLIS;
  }
}
