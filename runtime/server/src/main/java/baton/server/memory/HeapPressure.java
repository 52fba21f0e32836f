package baton.server.memory;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Tells by the JVM's own count whether the heap is nearly full. Only a collection of the old
 * generation shows what is live, and a heap that is really full has one soon after another. So a
 * count that has not been renewed for a while is no longer believed. One thread may use it.
 */
public final class HeapPressure {
  private static final double FULL_SHARE = 0.9;
  private static final long READING_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long BELIEVED_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Supplier<MemoryUsage> afterCollection;
  private long readAtNanos = Long.MIN_VALUE;
  private long fullUntilNanos = Long.MIN_VALUE;
  private long liveBytes;

  HeapPressure(Supplier<MemoryUsage> afterCollection) {
    this.afterCollection = afterCollection;
  }

  public static HeapPressure ofThisJvm() {
    return new HeapPressure(oldGeneration()::getCollectionUsage);
  }

  /** Of a heap's pools, only that one supports a threshold of usage. */
  static MemoryPoolMXBean oldGeneration() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
        .toList()
        .getLast();
  }

  public boolean isNearlyFull(long nowNanos) {
    if (nowNanos >= readAtNanos) {
      readAtNanos = nowNanos + READING_NANOS;
      if (afterCollection.get() instanceof MemoryUsage usage && usage.getUsed() != liveBytes) {
        liveBytes = usage.getUsed();
        boolean isFull = usage.getMax() > 0 && liveBytes > FULL_SHARE * usage.getMax();
        fullUntilNanos = isFull ? nowNanos + BELIEVED_NANOS : Long.MIN_VALUE;
      }
    }
    return nowNanos < fullUntilNanos;
  }
}
