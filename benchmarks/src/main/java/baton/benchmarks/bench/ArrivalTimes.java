package baton.benchmarks.bench;

import baton.benchmarks.bench.LoadSchedule.Stage;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** One sender's Poisson process, for one stage. Together, the senders' make another. */
final class ArrivalTimes {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** What has not even been sent this long after the end never is, and waits for ever. */
  private static final long GRACE_NANOS = 3 * SECOND_NANOS;

  /** A flood must end on time, however many of its buyers are left. */
  private static final long FLOOD_GRACE_NANOS = SECOND_NANOS / 20;

  private final SplittableRandom random = new SplittableRandom();
  private final double meanGapNanos;
  private final long graceNanos;
  private final long zeroNanos;

  // These count from then.
  private final long endNanos;
  private long dueNanos;

  /** The measured seconds begin at {@code zeroNanos}. */
  ArrivalTimes(Stage stage, double rate, long zeroNanos) {
    this(-stage.leadInSeconds(), stage.seconds(), GRACE_NANOS, rate, zeroNanos);
  }

  private ArrivalTimes(int fromSecond, int toSecond, long graceNanos, double rate, long zeroNanos) {
    this.graceNanos = graceNanos;
    this.zeroNanos = zeroNanos;
    meanGapNanos = SECOND_NANOS / rate;
    endNanos = toSecond * SECOND_NANOS;
    dueNanos = fromSecond * SECOND_NANOS + nextGapNanos();
  }

  static ArrivalTimes ofFlood(BenchFault flood, double rate, long zeroNanos) {
    int end = flood.second() + BenchFault.FLOOD_SECONDS;
    return new ArrivalTimes(flood.second(), end, FLOOD_GRACE_NANOS, rate, zeroNanos);
  }

  long sinceZero(long nowNanos) {
    return nowNanos - zeroNanos;
  }

  boolean hasMore() {
    return dueNanos < endNanos;
  }

  boolean isExhausted(long nowNanos) {
    return !hasMore() || sinceZero(nowNanos) > endNanos + graceNanos;
  }

  long nanosUntilDue(long nowNanos) {
    return isExhausted(nowNanos) ? Long.MAX_VALUE : dueNanos - sinceZero(nowNanos);
  }

  boolean isDue(long nowNanos) {
    return sinceZero(nowNanos) >= dueNanos && !isExhausted(nowNanos);
  }

  /** Returns the next time of arrival, counted from the first measured second. */
  long take() {
    long taken = dueNanos;
    dueNanos += nextGapNanos();
    return taken;
  }

  private long nextGapNanos() {
    return Math.round(random.nextExponential() * meanGapNanos);
  }
}
