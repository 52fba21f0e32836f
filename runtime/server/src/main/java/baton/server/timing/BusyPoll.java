package baton.server.timing;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Keeps the engine thread awake between the rounds of a large batch. A thread that sleeps loses its
 * core and its caches, and each round waits for the worker that wakes last. It spins only after a
 * long piece of work, and for a time in proportion to that, so a light load costs nothing more.
 */
public final class BusyPoll {
  private static final long MIN_WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Some microseconds, in which the core's other thread has it to itself. */
  private static final int PAUSES_PER_POLL = 400;

  private final int timesWork;
  private long untilNanos;

  public BusyPoll(int timesWork, long nowNanos) {
    this.timesWork = timesWork;
    untilNanos = nowNanos;
  }

  public void worked(long fromNanos, long toNanos) {
    long workNanos = toNanos - fromNanos;
    if (workNanos >= MIN_WORK_NANOS) {
      long earnedNanos = Math.min(MAX_NANOS, timesWork * workNanos);
      untilNanos = toNanos + Math.max(earnedNanos, untilNanos - toNanos);
    }
  }

  public boolean lastsAt(long nowNanos) {
    return untilNanos - nowNanos > 0;
  }

  /** Polls until that finds something, or the busy poll or the time is over. */
  public void keep(BooleanSupplier poll, long deadlineNanos) {
    while (!poll.getAsBoolean()
        && lastsAt(System.nanoTime())
        && deadlineNanos - System.nanoTime() > 0) {
      for (int i = 0; i < PAUSES_PER_POLL; i++) {
        Thread.onSpinWait();
      }
    }
  }
}
