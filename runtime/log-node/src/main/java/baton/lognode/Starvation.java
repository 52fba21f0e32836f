package baton.lognode;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * How much of each second this process has lately been kept from running. That is the least of the
 * last three seconds, so that one pause, however long, counts for nothing.
 */
final class Starvation {
  private static final int TICKS_IN_A_SECOND = 1_000 / SlowDiskPolicy.TICK_MILLIS;
  private static final int SECOND_COUNT = 3;

  /** The total of all pauses at each of the last ticks, latest first. */
  private final long[] totals = new long[SECOND_COUNT * TICKS_IN_A_SECOND + 1];

  /** Call it every {@link SlowDiskPolicy#TICK_MILLIS}. Returns milliseconds. */
  int tick(long pausedNanos) {
    System.arraycopy(totals, 0, totals, 1, totals.length - 1);
    totals[0] = pausedNanos;
    long leastNanos =
        IntStream.range(0, SECOND_COUNT)
            .map(second -> second * TICKS_IN_A_SECOND)
            .mapToLong(tick -> totals[tick] - totals[tick + TICKS_IN_A_SECOND])
            .min()
            .orElseThrow();
    return Math.clamp(TimeUnit.NANOSECONDS.toMillis(leastNanos), 0, Integer.MAX_VALUE);
  }
}
