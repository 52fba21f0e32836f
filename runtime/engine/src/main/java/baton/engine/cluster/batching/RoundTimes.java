package baton.engine.cluster.batching;

import java.util.Arrays;

/** How long the rounds of one batch took. */
final class RoundTimes {
  private static final int MAX_LISTED = 32;

  private final long[] millis = new long[MAX_LISTED];
  private int count;
  private long lastEndMillis;

  RoundTimes(long startMillis) {
    lastEndMillis = startMillis;
  }

  void ended(long nowMillis) {
    millis[Math.min(count++, MAX_LISTED - 1)] += nowMillis - lastEndMillis;
    lastEndMillis = nowMillis;
  }

  boolean isEmpty() {
    return count == 0;
  }

  /** In a long batch, the last figure is the sum of all the rest. */
  @Override
  public String toString() {
    return count
        + " rounds of "
        + Arrays.toString(Arrays.copyOf(millis, Math.min(count, MAX_LISTED)))
        + " ms";
  }
}
