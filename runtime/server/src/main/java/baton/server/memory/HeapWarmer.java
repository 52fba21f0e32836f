package baton.server.memory;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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

  /** The survivor spaces are used only within pauses, so they are ready before eden is full. */
  private static final int EDEN_BYTES_FOR_A_SURVIVING_BYTE = 4;

  private static final long MAX_SURVIVING_BYTES = 256 << 20;

  private HeapWarmer() {}

  /** Does nothing for a small heap, or another collector than the parallel one. */
  public static void start() {
    Map<String, MemoryPoolMXBean> pools =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .collect(Collectors.toMap(MemoryPoolMXBean::getName, pool -> pool));
    if (pools.get("PS Old Gen") instanceof MemoryPoolMXBean old && isLarge(old)) {
      newThread()
          .start(() -> keepAhead(layout(), "ParOldGen", old, () -> usedBytesOf(old) + AHEAD_BYTES));
    }
    if (pools.get("PS Eden Space") instanceof MemoryPoolMXBean eden && isLarge(eden)) {
      newThread().start(() -> warmYoungGeneration(eden, pools.get("PS Survivor Space")));
    }
  }

  private static void warmYoungGeneration(MemoryPoolMXBean eden, MemoryPoolMXBean survivors) {
    String layout = layout(); // Read once, since each collection swaps the two spaces' names.
    LongSupplier survivingBytes =
        () -> Math.min(usedBytesOf(eden) / EDEN_BYTES_FOR_A_SURVIVING_BYTE, MAX_SURVIVING_BYTES);
    newThread().start(() -> keepAhead(layout, "from +space", survivors, survivingBytes));
    newThread().start(() -> keepAhead(layout, "to +space", survivors, survivingBytes));
    keepAhead(layout, "eden space", eden, () -> EDEN_TIMES_USED * usedBytesOf(eden) + AHEAD_BYTES);
  }

  private static boolean isLarge(MemoryPoolMXBean pool) {
    return pool.getUsage().getMax() >= MIN_POOL_BYTES;
  }

  private static long usedBytesOf(MemoryPoolMXBean pool) {
    return pool.getUsage().getUsed();
  }

  private static Thread.Builder newThread() {
    return Thread.ofPlatform().name("warmer").daemon();
  }

  /** Empty if this JVM does not tell. */
  private static String layout() {
    try {
      ObjectName commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
      return ManagementFactory.getPlatformMBeanServer()
          .invoke(commands, "gcHeapInfo", null, null)
          .toString();
    } catch (JMException otherJvm) {
      return "";
    }
  }

  private static OptionalLong startOf(String layout, String space) {
    Matcher start = Pattern.compile(space + "[^\\[]*\\[0x(\\p{XDigit}+)").matcher(layout);
    return start.find()
        ? OptionalLong.of(Long.parseUnsignedLong(start.group(1), 16))
        : OptionalLong.empty();
  }

  private static void keepAhead(
      String layout, String space, MemoryPoolMXBean pool, LongSupplier wantedBytes) {
    startOf(layout, space).ifPresent(address -> keepAhead(address, pool, wantedBytes));
  }

  private static void keepAhead(long address, MemoryPoolMXBean pool, LongSupplier wantedBytes) {
    for (long warmBytes = 0; ; LockSupport.parkNanos(PERIOD.toNanos())) {
      long goalBytes = Math.min(wantedBytes.getAsLong(), pool.getUsage().getCommitted());
      for (; warmBytes + HugePages.PAGE_BYTES <= goalBytes; warmBytes += HugePages.PAGE_BYTES) {
        if (!Madvise.POPULATE_FOR_WRITING.give(address + warmBytes, HugePages.PAGE_BYTES)) {
          return;
        }
      }
    }
  }
}
