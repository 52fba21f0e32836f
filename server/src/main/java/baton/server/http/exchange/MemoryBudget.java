package baton.server.http.exchange;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the bytes that all connections hold, so that overload ends in a 503 and not in a crash.
 */
public final class MemoryBudget {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Always takes the bytes, and says whether the total is still within the limit. */
  public boolean take(long bytes) {
    return usedBytes.addAndGet(bytes) <= limitBytes;
  }

  boolean couldEverHold(long bytes) {
    return bytes <= limitBytes;
  }

  public void giveBack(long bytes) {
    usedBytes.addAndGet(-bytes);
  }

  public long usedBytes() {
    return usedBytes.get();
  }
}
