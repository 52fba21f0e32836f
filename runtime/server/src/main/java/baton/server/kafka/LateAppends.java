package baton.server.kafka;

import java.util.Optional;

/**
 * Tells for how long an append that has failed may still reach the log. It is tried again, and a
 * proxy goes on sending what it has taken, at intervals that double. So after a cut it can arrive
 * as much later as the cut has lasted. Times are of a monotonic clock. Safe for several threads.
 */
public final class LateAppends {
  /** Relative to the present, so a time that has passed is negative. */
  public record Window(long fromMillis, long untilMillis) {}

  /** Longer than the pause between a worker's tries, so that one cut makes one window. */
  static final long MIN_DELAY_MILLIS = 10_000;

  /** Linux gives a closed connection up after about 100 s. */
  static final long MAX_DELAY_MILLIS = 120_000;

  private long fromMillis;
  private long untilMillis = Long.MIN_VALUE;

  synchronized void appendFailed(long beganMillis, long nowMillis) {
    if (nowMillis > untilMillis) {
      fromMillis = beganMillis;
    }
    extend(nowMillis);
  }

  /** A worker that has been replaced only reads, and that shows how long the cut lasts. */
  synchronized void readFailed(long nowMillis) {
    if (nowMillis <= untilMillis) {
      extend(nowMillis);
    }
  }

  /** From the start of the first append of the last cut, until none of them can arrive. */
  synchronized Optional<Window> latest(long nowMillis) {
    return untilMillis == Long.MIN_VALUE
        ? Optional.empty()
        : Optional.of(new Window(fromMillis - nowMillis, untilMillis - nowMillis));
  }

  private void extend(long nowMillis) {
    untilMillis =
        nowMillis + Math.clamp(nowMillis - fromMillis, MIN_DELAY_MILLIS, MAX_DELAY_MILLIS);
  }
}
