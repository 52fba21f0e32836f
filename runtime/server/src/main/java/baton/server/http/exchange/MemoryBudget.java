package baton.server.http.exchange;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the bytes that all requests hold, so that overload ends in a 503 and not in a crash. The
 * last eighth is kept for small requests, so that a few large ones cannot refuse all others.
 */
public final class MemoryBudget {
  private static final int SMALL_REQUEST_BYTES = 64 << 10;

  private final long limitBytes;
  private final long largestLimitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  /** For each reply that waits to be sent, how many requests have it. */
  private final Map<byte[], Integer> sharerCounts = new IdentityHashMap<>();

  public MemoryBudget(long limitBytes) {
    this(limitBytes, limitBytes);
  }

  /** {@code largestLimitBytes} is the most that any worker of the cluster can have. */
  public MemoryBudget(long limitBytes, long largestLimitBytes) {
    this.limitBytes = limitBytes;
    this.largestLimitBytes = largestLimitBytes;
  }

  /**
   * Takes the bytes only if they fit. Otherwise a large request that is refused would, until it had
   * been answered, fill the part that is kept for small ones.
   *
   * @param requestBytes all that the request holds, these included
   */
  boolean take(long bytes, long requestBytes) {
    long mostBefore = limitFor(requestBytes) - bytes;
    return usedBytes.getAndUpdate(used -> used <= mostBefore ? used + bytes : used) <= mostBefore;
  }

  /** Like {@link #take}, for arrays that count only once however many requests hold them. */
  synchronized boolean takeShared(List<byte[]> arrays) {
    long bytes = 0;
    for (byte[] array : arrays) {
      bytes += sharerCounts.merge(array, 1, Integer::sum) == 1 ? array.length : 0;
    }
    // Half stays free, or replies that wait would have new calls refused.
    boolean fits = usedBytes.addAndGet(bytes) - bytes <= limitBytes / 2 || bytes == 0;
    if (!fits) {
      giveBackShared(arrays);
    }
    return fits;
  }

  synchronized void giveBackShared(List<byte[]> arrays) {
    for (byte[] array : arrays) {
      if (sharerCounts.compute(array, (_, count) -> count == 1 ? null : count - 1) == null) {
        giveBack(array.length);
      }
    }
  }

  boolean couldEverHold(long requestBytes) {
    return requestBytes <= limitFor(requestBytes);
  }

  boolean couldAnyWorkerHold(long requestBytes) {
    return couldEverHold(requestBytes) || requestBytes <= largestLimitBytes / 8 * 7;
  }

  public boolean hasRoomForSmallRequest() {
    return usedBytes.get() + SMALL_REQUEST_BYTES <= limitBytes;
  }

  private long limitFor(long requestBytes) {
    return requestBytes <= SMALL_REQUEST_BYTES ? limitBytes : limitBytes / 8 * 7;
  }

  void giveBack(long bytes) {
    usedBytes.addAndGet(-bytes);
  }

  public long usedBytes() {
    return usedBytes.get();
  }
}
