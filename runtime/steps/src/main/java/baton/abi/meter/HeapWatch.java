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

    /** If not, much of the heap's use is young garbage, which needs no full collection. */
    static boolean isTenuredCrowded() {
      return TENURED.stream()
          .map(MemoryPoolMXBean::getUsage)
          .anyMatch(usage -> usage.getUsed() > usage.getMax() / 3 * 2);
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
  private static final long FULL_BYTES = HEAP_BYTES / 3 * 2;

  /** A visit asks for no further collection until it may have filled the heap this far. */
  private static final long CRITICAL_BYTES = HEAP_BYTES / 6 * 5;

  private static final long NO_THREAD = -1;

  private long threadId = NO_THREAD;
  private long threadBytes;
  private long allocatedBytes;

  /** As of this visit's last collection, or 0. */
  private long liveBytes;

  /** Until the visit has allocated this much, the heap has room even if it has kept it all. */
  private long harmlessBytes;

  public void beginVisit() {
    harmlessBytes = 0;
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
    if (allocatedBytes > Math.max(shareOf(allowedBytes), harmlessBytes)
        && Jvm.usedBytes() > FULL_BYTES
        && Jvm.isTenuredCrowded()) {
      liveBytes = Jvm.liveBytes();
      harmlessBytes = allocatedBytes + Math.max(0, CRITICAL_BYTES - liveBytes);
    }
    return liveBytes > FULL_BYTES;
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
