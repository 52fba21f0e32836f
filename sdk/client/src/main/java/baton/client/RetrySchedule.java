package baton.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** Exponential backoff with jitter, until a deadline. */
final class RetrySchedule {
  private static final long FIRST_BACKOFF_MILLIS = 10;
  private static final long LAST_BACKOFF_MILLIS = 1_000;

  private final long startNanos = System.nanoTime();
  private final long deadlineNanos;
  private long backoffMillis = FIRST_BACKOFF_MILLIS;

  RetrySchedule(Duration deadline) {
    deadlineNanos = startNanos + deadline.toNanos();
  }

  /** How long to wait before the next attempt, or -1 if it is too late for one. */
  long nextWaitMillis() {
    long waitMillis = ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis + 1);
    backoffMillis = Math.min(2 * backoffMillis, LAST_BACKOFF_MILLIS);
    return waitMillis < millisLeft() ? waitMillis : -1;
  }

  /** The time since it began, or zero if no attempt has failed. */
  long waitedMillis() {
    return backoffMillis == FIRST_BACKOFF_MILLIS ? 0 : (System.nanoTime() - startNanos) / 1_000_000;
  }

  long millisLeft() {
    return (deadlineNanos - System.nanoTime()) / 1_000_000;
  }
}
