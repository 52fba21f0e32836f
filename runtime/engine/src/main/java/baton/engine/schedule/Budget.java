package baton.engine.schedule;

import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * Limits the time and memory that one worker spends on one batch, since all workers wait for the
 * slowest. Once the budget is spent, the remaining requests are deferred to a later batch. That
 * never aborts a request or changes a result, so it is safe to measure with the local clock.
 */
final class Budget {
  static final int FULL_PERCENT = 100;

  /**
   * A worker may send each other worker an equal share of bytes. The shares are such that a worker
   * which gets a full one from everybody holds this many memory budgets.
   */
  private static final int BUDGETS_RECEIVED = 2;

  /** A smaller budget aborts no request, so leaving one to a rehearsal would only refuse it. */
  private static final long MIN_REQUEST_BYTES = 1 << 20;

  private final LongSupplier clock;
  private final long maxBytes;
  private final long shareBytes;
  private final long[] bytesByAddressee;
  private long allowedNanos;
  private long startNanos;
  private long heldBytes;
  private long totalBytes;
  private long peakPercent;
  private long peakHeldBytes;

  Budget(LongSupplier clock, long maxBytes, int workerCount) {
    this.clock = clock;
    this.maxBytes = maxBytes;
    shareBytes = BUDGETS_RECEIVED * maxBytes / workerCount;
    bytesByAddressee = new long[workerCount];
  }

  void startClock(long nanos) {
    allowedNanos = nanos;
    startNanos = clock.getAsLong();
  }

  void stopClock() {
    noteUse(clock.getAsLong() - startNanos, allowedNanos);
  }

  /** Includes in {@link #peakPercent} a limit that the caller tracks itself. */
  void noteUse(long used, long allowed) {
    peakPercent = Math.max(peakPercent, FULL_PERCENT * used / allowed);
  }

  boolean isSpent() {
    return !hasMemory() || clock.getAsLong() - startNanos > allowedNanos;
  }

  boolean hasMemory() {
    return heldBytes <= maxBytes;
  }

  void hold(long bytes) {
    heldBytes += bytes;
    totalBytes += bytes;
  }

  /** A later stage of the batch gets a whole budget, since an earlier one must not starve it. */
  void renewMemory() {
    peakPercent = peakPercent();
    peakHeldBytes = Math.max(peakHeldBytes, heldBytes);
    heldBytes = 0;
    Arrays.fill(bytesByAddressee, 0);
  }

  boolean canSendTo(int worker) {
    return bytesByAddressee[worker] <= shareBytes;
  }

  void send(int worker, long bytes) {
    bytesByAddressee[worker] += bytes;
    hold(bytes);
  }

  /** The highest share of any time or memory limit that was used in this batch. */
  long peakPercent() {
    return Math.max(peakPercent, FULL_PERCENT * heldBytes / maxBytes);
  }

  /** Whether any stage of this batch has used over half its memory. */
  boolean isShortOfMemory() {
    return Math.max(peakHeldBytes, heldBytes) > maxBytes / 2;
  }

  long maxBytes() {
    return maxBytes;
  }

  /**
   * What one request's entities may come to in a batch, the largest apart. It binds those that are
   * exempt from the rest of the budget too. A larger request is left to a rehearsal.
   */
  long maxRequestBytes() {
    return maxBytes < MIN_REQUEST_BYTES ? Long.MAX_VALUE / BUDGETS_RECEIVED : maxBytes;
  }

  /** Each owner's part of that. */
  long requestShareBytes() {
    return BUDGETS_RECEIVED * maxRequestBytes() / bytesByAddressee.length;
  }

  long totalBytes() {
    return totalBytes;
  }
}
