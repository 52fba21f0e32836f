package baton.server.worker;

import baton.engine.cluster.port.CrashMarkers;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.settings.Settings;
import baton.server.worker.MappedCrashMarkers.Visit;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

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

  private final MappedCrashMarkers markers;
  private final LongUnaryOperator cpuNanosOfThread;
  private final BooleanSupplier isHeapFull;
  private final Consumer<FatalException> end;
  private final long stuckMillis;
  private final long noticeMillis;
  private final Visit[] visits = new Visit[CrashMarkers.THREAD_COUNT];
  private final long[] firstSeenNanos = new long[CrashMarkers.THREAD_COUNT];

  VisitWatch(
      Settings settings,
      MappedCrashMarkers markers,
      LongUnaryOperator cpuNanosOfThread,
      BooleanSupplier isHeapFull,
      Consumer<FatalException> end) {
    this.markers = markers;
    this.cpuNanosOfThread = cpuNanosOfThread;
    this.isHeapFull = isHeapFull;
    this.end = end;
    stuckMillis = settings.membership().stuckMillis();
    noticeMillis = 2L * settings.membership().silenceMillis();
  }

  static void start(Settings settings, MappedCrashMarkers markers, Consumer<FatalException> end) {
    Thread.ofPlatform().name("visit-watch").daemon().start(() -> run(settings, markers, end));
  }

  private static void run(
      Settings settings, MappedCrashMarkers markers, Consumer<FatalException> end) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    // Only the old generation has a threshold, since the others are meant to fill up.
    List<MemoryPoolMXBean> old =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
            .toList();
    VisitWatch watch =
        new VisitWatch(
            settings,
            markers,
            threads::getThreadCpuTime,
            () -> old.stream().anyMatch(VisitWatch::isFull),
            end);
    try {
      while (true) {
        Thread.sleep(LOOK_MILLIS);
        watch.look();
      }
    } catch (InterruptedException ending) {
      Thread.currentThread().interrupt();
    }
  }

  private static boolean isFull(MemoryPoolMXBean pool) {
    return pool.getCollectionUsage() instanceof MemoryUsage afterCollection
        && afterCollection.getMax() > 0
        && afterCollection.getUsed() > afterCollection.getMax() / 100 * FULL_HEAP_PERCENT;
  }

  void look() {
    markers.setHeapFull(isHeapFull.getAsBoolean());
    for (int thread = 0; thread < visits.length; thread++) {
      Visit visit = markers.visitOf(thread);
      long nanos =
          visit == null || visit.threadId() <= 0
              ? -1
              : cpuNanosOfThread.applyAsLong(visit.threadId());
      if (nanos < 0) {
        visits[thread] = null;
      } else if (visit.equals(visits[thread])) {
        judge(thread, visit, (nanos - firstSeenNanos[thread]) / 1_000_000);
      } else {
        visits[thread] = visit;
        firstSeenNanos[thread] = nanos;
      }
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
}
