package baton.server.worker;

import baton.engine.cluster.port.CrashMarkers;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.settings.Settings;
import baton.server.worker.MappedCrashMarkers.Visit;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the harm that the limits have missed, and notes it in the crash markers, so that the
 * quarantine learns of it: a request that holds its thread, or a heap that fills while one runs.
 *
 * <p>A thread cannot be stopped, so a request that stays stuck ends the process. Its time is
 * counted on the processor, which leaves out pauses, slow disks and a busy host. None of this
 * decides an outcome: such a request has not been committed.
 */
final class VisitWatch {
  private static final int LOOK_MILLIS = 50;
  private static final int FULL_HEAP_PERCENT = 85;

  /** Three times what the slowest code that is known takes. */
  private static final long MAX_NANOS_FOR_A_TURN = 600;

  /** A visit that has filled this part of the heap by itself is heavy, whatever it was charged. */
  private static final int HEAVY_PARTS_OF_HEAP = 8;

  /** What the JVM tells. A thread that has ended has used a negative time. */
  interface Gauges {
    long cpuNanosOf(long threadId);

    long allocatedBytesOf(long threadId);

    /** What is in the old generation, where garbage seldom gets to. */
    long oldBytes();

    long maxHeapBytes();

    boolean isHeapFull();
  }

  /** The gauges when a visit was first seen. */
  private record FirstLook(Visit visit, long cpuNanos, long allocatedBytes, long oldBytes) {}

  private final MappedCrashMarkers markers;
  private final Gauges gauges;
  private final Consumer<FatalException> end;
  private final long stuckMillis;
  private final long noticeMillis;
  private final FirstLook[] firstLooks = new FirstLook[CrashMarkers.THREAD_COUNT];

  VisitWatch(
      Settings settings, MappedCrashMarkers markers, Gauges gauges, Consumer<FatalException> end) {
    this.markers = markers;
    this.gauges = gauges;
    this.end = end;
    stuckMillis = settings.membership().stuckMillis();
    noticeMillis = 2L * settings.membership().silenceMillis();
  }

  static void start(Settings settings, MappedCrashMarkers markers, Consumer<FatalException> end) {
    Thread.ofPlatform().name("visit-watch").daemon().start(() -> run(settings, markers, end));
  }

  private static void run(
      Settings settings, MappedCrashMarkers markers, Consumer<FatalException> end) {
    VisitWatch watch = new VisitWatch(settings, markers, JvmGauges.ofThisProcess(), end);
    try {
      while (true) {
        Thread.sleep(LOOK_MILLIS);
        watch.look();
      }
    } catch (InterruptedException ending) {
      Thread.currentThread().interrupt();
    }
  }

  void look() {
    markers.setHeapFull(gauges.isHeapFull());
    for (int thread = 0; thread < firstLooks.length; thread++) {
      Visit visit = markers.visitOf(thread);
      long nanos =
          visit == null || visit.threadId() <= 0 ? -1 : gauges.cpuNanosOf(visit.threadId());
      FirstLook first = firstLooks[thread];
      if (nanos < 0) {
        firstLooks[thread] = null;
      } else if (first != null && visit.equals(first.visit)) {
        weigh(thread, first);
        judge(thread, visit, (nanos - first.cpuNanos) / 1_000_000);
      } else {
        long allocatedBytes = gauges.allocatedBytesOf(visit.threadId());
        firstLooks[thread] = new FirstLook(visit, nanos, allocatedBytes, gauges.oldBytes());
      }
    }
  }

  /** It takes both: a long request may make much garbage, and others may be what fills the heap. */
  private void weigh(int thread, FirstLook first) {
    long allocatedBytes = gauges.allocatedBytesOf(first.visit.threadId()) - first.allocatedBytes;
    long heavyBytes = gauges.maxHeapBytes() / HEAVY_PARTS_OF_HEAP;
    // An old generation that began full of garbage cannot grow.
    boolean hasFilled = gauges.oldBytes() - first.oldBytes >= heavyBytes || gauges.isHeapFull();
    if (allocatedBytes >= heavyBytes && hasFilled) {
      markers.markHeavy(thread, first.visit);
    }
  }

  /**
   * The others must have read the mark in a pong by the time that they dismiss this worker: after
   * {@code stuckMillis} if its own thread is held, and otherwise when it ends.
   */
  private void judge(int thread, Visit visit, long millis) {
    long longestVisitMillis =
        Math.max(stuckMillis, markers.loopTurns() * MAX_NANOS_FOR_A_TURN / 1_000_000);
    if (millis >= (thread == CrashMarkers.WORKER_THREAD ? stuckMillis / 2 : longestVisitMillis)) {
      markers.markStuck(thread, visit);
    }
    if (millis >= longestVisitMillis + noticeMillis) {
      markers
          .stuck()
          .map(crash -> crash.suspects().getFirst())
          .map(
              request ->
                  "Request %s of %s has held a thread for %d s, and cannot be stopped. Start this worker again; the request goes into quarantine."
                      .formatted(request.requestId(), request.workflow(), millis / 1_000))
          .ifPresent(message -> end.accept(new FatalException(message)));
    }
  }

  private record JvmGauges(ThreadMXBean threads, List<MemoryPoolMXBean> old) implements Gauges {
    static JvmGauges ofThisProcess() {
      // Only the old generation has a threshold, since the others are meant to fill up.
      return new JvmGauges(
          ManagementFactory.getPlatformMXBean(ThreadMXBean.class),
          ManagementFactory.getMemoryPoolMXBeans().stream()
              .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
              .toList());
    }

    @Override
    public long cpuNanosOf(long threadId) {
      return threads.getThreadCpuTime(threadId);
    }

    @Override
    public long allocatedBytesOf(long threadId) {
      return threads.getThreadAllocatedBytes(threadId);
    }

    @Override
    public long oldBytes() {
      return old.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
    }

    @Override
    public long maxHeapBytes() {
      return Runtime.getRuntime().maxMemory();
    }

    @Override
    public boolean isHeapFull() {
      return old.stream().anyMatch(JvmGauges::isFull);
    }

    private static boolean isFull(MemoryPoolMXBean pool) {
      return pool.getCollectionUsage() instanceof MemoryUsage afterCollection
          && afterCollection.getMax() > 0
          && afterCollection.getUsed() > afterCollection.getMax() / 100 * FULL_HEAP_PERCENT;
    }
  }
}
