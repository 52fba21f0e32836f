package baton.server.rehearsal;

import baton.engine.cluster.WorkerStatus;
import baton.server.worker.LoadWatch;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Tells whether the real worker has been quiet for long enough to rehearse. Each quiet spell that
 * load ends doubles that time, until the code changes, since a rehearsal that is cut short has
 * scanned the stores for nothing. For one thread.
 */
final class QuietWatch {
  private static final Duration MIN_LULL = Duration.ofSeconds(3);
  private static final Duration MAX_LULL = Duration.ofSeconds(45);

  private final Supplier<WorkerStatus> statuses;
  private final LoadWatch load;
  private long busyNanos;
  private long lullNanos = MIN_LULL.toNanos();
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
      lullNanos = MIN_LULL.toNanos();
    }
    if (load.isBusy(nowNanos)) {
      if (nowNanos - busyNanos >= lullNanos) {
        lullNanos = Math.min(2 * lullNanos, MAX_LULL.toNanos());
      }
      busyNanos = nowNanos;
    }
    return nowNanos - busyNanos >= lullNanos;
  }

  /** Once this is false, it stays so. */
  boolean isQuietSince(long sinceNanos, long nowNanos) {
    return isQuiet(nowNanos) && busyNanos - sinceNanos < 0;
  }
}
