package baton.abi.meter;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;

/**
 * Finds a visit that fills the heap with what no price counts as allocated, such as the JDK's own
 * objects, or copies that passed between entities. It goes by the JVM's counts, which no replay can
 * repeat, so a host must drop or log the outcome of a visit that it stops.
 *
 * <p>Allocation alone proves nothing, since ordinary loops make gigabytes of garbage. So a
 * collection confirms that the heap is full, and a second one that the visit was what filled it.
 */
public final class HeapWatch {
  /** Loaded only once a visit runs long, since that takes tens of milliseconds. */
  private static final class Jvm {
    static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** Only the pools of long-lived objects support a threshold. */
    static final List<MemoryPoolMXBean> TENURED =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
            .toList();

    /** Without the survivor spaces, which a full collection leaves empty. */
    static final List<MemoryPoolMXBean> YOUNG =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && pool.getName().contains("Eden"))
            .toList();

    /** If not, much of the heap's use is young garbage, which needs no full collection. */
    static boolean isTenuredCrowded() {
      return TENURED.stream()
          .map(MemoryPoolMXBean::getUsage)
          .anyMatch(usage -> usage.getUsed() > usage.getMax() / 3 * 2);
    }

    /**
     * What live objects can fill. A collector may shrink its young generation at any time, or never
     * grow it, so that counts only with its present size. This may be far less than the heap.
     */
    static long usableBytes() {
      long youngBytes = YOUNG.stream().mapToLong(pool -> pool.getUsage().getCommitted()).sum();
      long tenuredBytes = TENURED.stream().mapToLong(pool -> pool.getUsage().getMax()).sum();
      return tenuredBytes <= 0 ? HEAP_BYTES : tenuredBytes + youngBytes;
    }

    static long usedBytes() {
      return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    static long liveBytes() {
      System.gc();
      return usedBytes();
    }
  }

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final long NO_THREAD = -1;

  private long threadId = NO_THREAD;
  private long threadBytes;
  private long allocatedBytes;

  /** As of this visit's last collection, or 0. */
  private long liveBytes;

  /** What the visit had allocated by then. */
  private long allocatedAtCollectionBytes;

  public void beginVisit() {
    threadId = NO_THREAD;
    allocatedBytes = 0;
    liveBytes = 0;
  }

  /**
   * Counts what has been allocated since the last sample. A visit's first sample only begins the
   * count, so a short visit costs nothing. So does the first on another fiber's thread.
   */
  public void sample() {
    long id = Thread.currentThread().threadId();
    long bytes = Jvm.THREADS.getCurrentThreadAllocatedBytes();
    allocatedBytes += id == threadId ? bytes - threadBytes : 0;
    threadId = id;
    threadBytes = bytes;
  }

  /** Leaves out what has been allocated since the last sample. */
  public void skip() {
    threadId = NO_THREAD;
    sample();
  }

  /** Whether the visit has allocated too much to run beside others that may do the same. */
  public boolean isHeavy() {
    return allocatedBytes > HEAP_BYTES / 8;
  }

  /** Whether the heap is nearly full, and the visit has allocated enough to be the cause. */
  public boolean isFull(long allowedBytes) {
    if (allocatedBytes <= shareOf(allowedBytes)) {
      return false;
    }
    long usableBytes = Jvm.usableBytes();
    long fullBytes = Math.min(HEAP_BYTES / 3 * 2, usableBytes / 4 * 3);
    long criticalBytes = Math.min(HEAP_BYTES / 6 * 5, usableBytes / 10 * 9);
    // It asks for no further collection until it may have filled the heap to the critical mark.
    if ((liveBytes == 0 || liveBytes + allocatedBytes - allocatedAtCollectionBytes > criticalBytes)
        && Jvm.usedBytes() > fullBytes
        && Jvm.isTenuredCrowded()) {
      liveBytes = Jvm.liveBytes();
      allocatedAtCollectionBytes = allocatedBytes;
    }
    return liveBytes > fullBytes;
  }

  /** Whether a visit that found the heap full held over its share. Ask once nothing holds that. */
  public boolean wasTheCause(long allowedBytes) {
    return liveBytes - Jvm.liveBytes() > shareOf(allowedBytes);
  }

  /** The prices of allocation are estimates, so a visit may hold twice its limit. */
  private static long shareOf(long allowedBytes) {
    return 2 * Math.clamp(allowedBytes, HEAP_BYTES / 8, HEAP_BYTES / 5);
  }
}
