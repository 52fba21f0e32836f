package baton.server.worker;

import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.admission.AdmissionQueue;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Tells whether a worker or its cluster has too much real work for a rehearsal, or for helping
 * another worker's. For one thread, which asks often.
 */
public final class LoadWatch {
  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * Of a worker's answers and visits together, or of the whole cluster's positions. A hundred calls
   * a second to a lone worker stay below it.
   */
  private static final int MAX_PER_SECOND = 2_000;

  private final Supplier<WorkerStatus> statuses;
  private long windowNanos;
  private long workBefore;
  private long positionBefore;
  private boolean isBusy;

  /** The supplier may give null. */
  public LoadWatch(Supplier<WorkerStatus> statuses, long nowNanos) {
    this.statuses = statuses;
    beginWindow(statuses.get(), nowNanos);
  }

  /** A worker that rests has no work, but is slow, and perhaps in the middle of a sale. */
  public boolean isBusy(long nowNanos) {
    if (nowNanos - windowNanos >= WINDOW_NANOS) {
      WorkerStatus status = statuses.get();
      isBusy =
          status == null
              || !status.ready()
              || status.isResting()
              || Math.max(workOf(status) - workBefore, positionOf(status) - positionBefore)
                  > MAX_PER_SECOND * (nowNanos - windowNanos) / 1e9;
      beginWindow(status, nowNanos);
    }
    return isBusy;
  }

  private void beginWindow(WorkerStatus status, long nowNanos) {
    windowNanos = nowNanos;
    if (status != null) {
      workBefore = workOf(status);
      positionBefore = positionOf(status);
    }
  }

  private static long workOf(WorkerStatus status) {
    return status.counters().getOrDefault(AdmissionQueue.ANSWERED, 0L)
        + status.counters().getOrDefault("visits", 0L);
  }

  private static long positionOf(WorkerStatus status) {
    return status.gauges().getOrDefault("position", 0L);
  }
}
