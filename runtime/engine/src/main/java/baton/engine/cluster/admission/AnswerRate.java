package baton.engine.cluster.admission;

import java.util.Arrays;

/**
 * The best rate at which a worker has lately answered, which it can thus be expected to reach
 * again. Periods without any answer are skipped, so a stall forgets nothing.
 */
final class AnswerRate {
  private static final int PERIOD_MILLIS = 250;
  private static final int PERIODS = 16;

  private final int[] counts = new int[PERIODS];
  private int newest;
  private long newestBeganMillis = Long.MIN_VALUE;
  private long lastAnswerMillis = Long.MIN_VALUE;

  void answered(int count, long nowMillis) {
    if (newestBeganMillis <= nowMillis - PERIOD_MILLIS) {
      newest = (newest + 1) % PERIODS;
      newestBeganMillis = nowMillis;
      counts[newest] = 0;
    }
    counts[newest] += count;
    lastAnswerMillis = nowMillis;
  }

  boolean hasAnsweredSince(long millis) {
    return lastAnswerMillis >= millis;
  }

  double perMilli() {
    return (double) Arrays.stream(counts).max().orElseThrow() / PERIOD_MILLIS;
  }
}
