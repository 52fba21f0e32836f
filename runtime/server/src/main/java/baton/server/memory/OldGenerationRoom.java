package baton.server.memory;

import java.lang.management.MemoryUsage;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Foresees a collection of the whole heap, which comes when the old generation cannot take what a
 * young collection promotes. One thread may use it.
 */
public final class OldGenerationRoom {
  private static final long READING_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int PROMOTIONS_AHEAD = 3;
  private static final int MIN_FREE_DIVISOR = 10;

  private final Supplier<MemoryUsage> usage;
  private long readAtNanos = Long.MIN_VALUE;
  private long usedBytes = Long.MAX_VALUE;
  private long promotedBytes;
  private boolean isNearlyGone;

  OldGenerationRoom(Supplier<MemoryUsage> usage) {
    this.usage = usage;
  }

  public static OldGenerationRoom ofThisJvm() {
    return new OldGenerationRoom(HeapPressure.oldGeneration()::getUsage);
  }

  public boolean isNearlyGone(long nowNanos) {
    if (nowNanos >= readAtNanos) {
      readAtNanos = nowNanos + READING_NANOS;
      MemoryUsage now = usage.get();
      if (now.getUsed() > usedBytes) {
        // A large array also goes there, and must not hide the size of the last promotion.
        promotedBytes = Math.max(now.getUsed() - usedBytes, promotedBytes / 2);
      }
      usedBytes = now.getUsed();
      long neededBytes =
          Math.max(now.getMax() / MIN_FREE_DIVISOR, PROMOTIONS_AHEAD * promotedBytes);
      isNearlyGone = now.getMax() > 0 && now.getMax() - usedBytes < neededBytes;
    }
    return isNearlyGone;
  }
}
