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

  synchronized void submitted(long nowNanos) {
    if (waitingCount++ == 0) {
      progressNanos = nowNanos;
    }
  }

  /** {@code hasReply} is false if the client was only told to retry. */
  synchronized void answered(boolean hasReply, long nowNanos) {
    waitingCount--;
    if (hasReply) {
      progressNanos = nowNanos;
    }
  }

  /** One call of a post got its reply at that time, which may be long ago. */
  synchronized void progressedAt(long nanos) {
    if (nanos - progressNanos > 0) {
      progressNanos = nanos;
    }
  }

  synchronized boolean isStalled(long nowNanos) {
    return waitingCount > 0 && nowNanos - progressNanos > STALL_NANOS;
  }
}
