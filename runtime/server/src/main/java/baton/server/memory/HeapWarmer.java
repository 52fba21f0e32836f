package baton.server.memory;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Touches the heap a little ahead of its use. In a virtual machine the first use of a gigabyte can
 * take seconds, and every worker waits for the one whose engine or collector pays for that. The
 * JVM's own way, {@code -XX:+AlwaysPreTouch}, delays each start and takes all the memory at once.
 */
public final class HeapWarmer {
  private static final long AHEAD_BYTES = 64 << 20;
  private static final long MIN_POOL_BYTES = 4 * AHEAD_BYTES;
  private static final Duration PERIOD = Duration.ofMillis(250);

  /** Under load, eden fills faster than it can be touched, so it needs a long start. */
  private static final int EDEN_TIMES_USED = 4;

  private HeapWarmer() {}

  /** Does nothing for a small heap, or another collector than the parallel one. */
  public static void start() {
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      switch (pool.getName()) {
        case "PS Old Gen" -> start(pool, "ParOldGen", 1);
        case "PS Eden Space" -> start(pool, "eden space", EDEN_TIMES_USED);
        default -> {}
      }
    }
  }

  private static void start(MemoryPoolMXBean pool, String space, int timesUsed) {
    if (pool.getUsage().getMax() >= MIN_POOL_BYTES) {
      Thread.ofPlatform()
          .name("warmer")
          .daemon()
          .start(() -> startOf(space).ifPresent(address -> keepAhead(pool, address, timesUsed)));
    }
  }

  private static OptionalLong startOf(String space) {
    try {
      ObjectName commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
      Object info =
          ManagementFactory.getPlatformMBeanServer().invoke(commands, "gcHeapInfo", null, null);
      Matcher start =
          Pattern.compile(space + "[^\\[]*\\[0x(\\p{XDigit}+)").matcher(info.toString());
      return start.find()
          ? OptionalLong.of(Long.parseUnsignedLong(start.group(1), 16))
          : OptionalLong.empty();
    } catch (JMException otherJvm) {
      return OptionalLong.empty();
    }
  }

  private static void keepAhead(MemoryPoolMXBean pool, long startAddress, int timesUsed) {
    for (long warmBytes = 0; ; LockSupport.parkNanos(PERIOD.toNanos())) {
      MemoryUsage usage = pool.getUsage();
      long goalBytes = Math.min(timesUsed * usage.getUsed() + AHEAD_BYTES, usage.getCommitted());
      for (; warmBytes + HugePages.PAGE_BYTES <= goalBytes; warmBytes += HugePages.PAGE_BYTES) {
        if (!Madvise.POPULATE_FOR_WRITING.give(startAddress + warmBytes, HugePages.PAGE_BYTES)) {
          return;
        }
      }
    }
  }
}
