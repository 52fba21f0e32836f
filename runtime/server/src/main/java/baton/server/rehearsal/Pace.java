package baton.server.rehearsal;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Keeps a rehearsal to the processors that real calls do not need. It pauses whenever the real
 * engine thread has had to wait for one. The pauses are random, so that the workers of one machine
 * come to take turns, and bounded, so that a rehearsal ends on any machine. For one thread.
 */
final class Pace {
  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();
  private static final long LONGEST_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LOOK_NANOS = Duration.ofMillis(20).toNanos();

  /** Of a window. An engine thread that finds a free processor at each wake waits 1 or 2%. */
  private static final double MAX_QUEUED_SHARE = 0.2;

  private final BooleanSupplier isUndisturbed;
  private final LongSupplier engineQueuedNanos;
  private final long startNanos = System.nanoTime();
  private long pausedNanos;
  private long windowNanos;
  private long queuedBeforeNanos;

  /**
   * @param isUndisturbed false once the rehearsal must end
   * @param engineQueuedNanos how long in all the real engine thread has waited for a processor
   */
  Pace(BooleanSupplier isUndisturbed, LongSupplier engineQueuedNanos) {
    this.isUndisturbed = isUndisturbed;
    this.engineQueuedNanos = engineQueuedNanos;
    beginWindow();
  }

  /** Ask before each small piece of work. It may pause first. */
  boolean mayGoOn() {
    long nowNanos = System.nanoTime();
    if (nowNanos - windowNanos >= WINDOW_NANOS) {
      long queuedNanos = engineQueuedNanos.getAsLong() - queuedBeforeNanos;
      if (queuedNanos > MAX_QUEUED_SHARE * (nowNanos - windowNanos)) {
        pauseUntil(nowNanos + ThreadLocalRandom.current().nextLong(LONGEST_PAUSE_NANOS));
        pausedNanos += System.nanoTime() - nowNanos;
      }
      beginWindow();
    }
    return isUndisturbed.getAsBoolean();
  }

  /** The time since the rehearsal began, without its pauses. */
  long activeNanos() {
    return System.nanoTime() - startNanos - pausedNanos;
  }

  private void beginWindow() {
    windowNanos = System.nanoTime();
    queuedBeforeNanos = engineQueuedNanos.getAsLong();
  }

  private void pauseUntil(long endNanos) {
    while (System.nanoTime() - endNanos < 0 && isUndisturbed.getAsBoolean()) {
      LockSupport.parkNanos(LOOK_NANOS);
    }
  }
}
