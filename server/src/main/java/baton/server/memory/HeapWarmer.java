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
 * Touches the old generation a little ahead of the collector. In a virtual machine a page's first
 * use can take milliseconds, and during a collection every worker waits for it. The JVM's own way,
 * {@code -XX:+AlwaysPreTouch}, delays each start and takes all the memory at once.
 */
public final class HeapWarmer {
  private static final long AHEAD_BYTES = 64 << 20;
  private static final long LEAST_OLD_BYTES = 4 * AHEAD_BYTES;
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Pattern OLD_START = Pattern.compile("ParOldGen[^\\[]*\\[0x(\\p{XDigit}+)");

  private HeapWarmer() {}

  /** Does nothing for a small heap, or another collector than the parallel one. */
  public static void start() {
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      if (pool.getName().equals("PS Old Gen") && pool.getUsage().getMax() >= LEAST_OLD_BYTES) {
        Thread.ofPlatform()
            .name("warmer")
            .daemon()
            .start(() -> oldStart().ifPresent(address -> keepAhead(pool, address)));
      }
    }
  }

  private static OptionalLong oldStart() {
    try {
      ObjectName commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
      Object info =
          ManagementFactory.getPlatformMBeanServer().invoke(commands, "gcHeapInfo", null, null);
      Matcher start = OLD_START.matcher(info.toString());
      return start.find()
          ? OptionalLong.of(Long.parseUnsignedLong(start.group(1), 16))
          : OptionalLong.empty();
    } catch (JMException otherJvm) {
      return OptionalLong.empty();
    }
  }

  private static void keepAhead(MemoryPoolMXBean old, long startAddress) {
    for (long warmBytes = 0; ; LockSupport.parkNanos(PERIOD.toNanos())) {
      MemoryUsage usage = old.getUsage();
      long goalBytes = Math.min(usage.getUsed() + AHEAD_BYTES, usage.getCommitted());
      for (; warmBytes + HugePages.PAGE_BYTES <= goalBytes; warmBytes += HugePages.PAGE_BYTES) {
        if (!Advice.POPULATE_FOR_WRITING.give(startAddress + warmBytes, HugePages.PAGE_BYTES)) {
          return;
        }
      }
    }
  }
}
