package baton.server.worker;

import java.util.concurrent.TimeUnit;

/**
 * Notices that a worker holds calls and answers none. The engine's own status cannot show that,
 * since a stuck engine does not renew it, and one that waits for a stuck peer still counts as
 * serving.
 */
final class StallDetector {
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private int waitingCount;
  private long progressNanos;

  synchronized void submitted(int count, long nowNanos) {
    if (waitingCount == 0) {
      progressNanos = nowNanos;
    }
    waitingCount += count;
  }

  /** {@code hasReply} is false if the client was only told to retry. */
  synchronized void answered(int count, boolean hasReply, long nowNanos) {
    waitingCount -= count;
    if (hasReply) {
      progressNanos = nowNanos;
    }
  }

  synchronized boolean isStalled(long nowNanos) {
    return waitingCount > 0 && nowNanos - progressNanos > STALL_NANOS;
  }
}
