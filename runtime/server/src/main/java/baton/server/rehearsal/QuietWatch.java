package baton.server.rehearsal;

import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.admission.AdmissionQueue;
import baton.server.worker.LoadWatch;
import java.time.Duration;
import java.util.function.Supplier;

/** Tells whether the real worker has been quiet for long enough to rehearse. For one thread. */
final class QuietWatch {
  private static final Duration MIN_LULL = Duration.ofSeconds(3);
  private static final Duration MAX_LULL = Duration.ofSeconds(45);

  /** Real calls warm a worker too, so after many of them it is in no hurry. */
  private static final Duration LULL_FOR_A_CALL = Duration.ofNanos(100_000);

  private final Supplier<WorkerStatus> statuses;
  private final LoadWatch load;
  private long busyNanos;
  private long lullNanos = MIN_LULL.toNanos();
  private long answeredBefore;
  private String codeHash = "";

  /** The supplier may give null. */
  QuietWatch(Supplier<WorkerStatus> statuses, long nowNanos) {
    this.statuses = statuses;
    load = new LoadWatch(statuses, nowNanos);
    busyNanos = nowNanos;
  }

  /** Cheap enough to ask for each call. */
  boolean isQuiet(long nowNanos) {
    WorkerStatus status = statuses.get();
    if (status == null) {
      return false;
    }
    // A worker has no hash between two generations.
    if (!status.codeHash().isEmpty() && !status.codeHash().equals(codeHash)) {
      codeHash = status.codeHash();
      answeredBefore = answeredIn(status);
      lullNanos = MIN_LULL.toNanos();
    }
    if (load.isBusy(nowNanos)) {
      busyNanos = nowNanos;
      long earnedNanos = LULL_FOR_A_CALL.toNanos() * (answeredIn(status) - answeredBefore);
      lullNanos = Math.clamp(earnedNanos, MIN_LULL.toNanos(), MAX_LULL.toNanos());
    }
    return nowNanos - busyNanos >= lullNanos;
  }

  /** Once this is false, it stays so. */
  boolean isQuietSince(long sinceNanos, long nowNanos) {
    return isQuiet(nowNanos) && busyNanos - sinceNanos < 0;
  }

  private static long answeredIn(WorkerStatus status) {
    return status.counters().getOrDefault(AdmissionQueue.ANSWERED, 0L);
  }
}
