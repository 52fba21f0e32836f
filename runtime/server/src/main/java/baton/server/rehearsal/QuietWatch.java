package baton.server.rehearsal;

import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.admission.AdmissionQueue;
import baton.server.worker.RunningWorker;
import java.time.Duration;

/** Tells whether the real worker has so little to do that it may rehearse. For one thread. */
final class QuietWatch {
  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  /** Of answers and visits together. A hundred calls a second to a lone worker stay below it. */
  private static final int MAX_WORK_PER_SECOND = 1_500;

  private static final Duration MIN_LULL = Duration.ofSeconds(3);
  private static final Duration MAX_LULL = Duration.ofSeconds(45);

  /** Real calls warm a worker too, so after many of them it is in no hurry. */
  private static final Duration LULL_FOR_A_CALL = Duration.ofNanos(100_000);

  private final RunningWorker worker;
  private long windowNanos = System.nanoTime();
  private long windowWork;
  private long busyNanos = System.nanoTime();
  private long lullNanos = MIN_LULL.toNanos();
  private long answeredBefore;
  private String codeHash = "";
  private boolean isQuiet;

  QuietWatch(RunningWorker worker) {
    this.worker = worker;
  }

  /** Cheap enough to ask for each call. */
  boolean isQuiet() {
    long nowNanos = System.nanoTime();
    if (nowNanos - windowNanos >= WINDOW_NANOS) {
      isQuiet = worker.status() instanceof WorkerStatus status && hasLull(status, nowNanos);
      windowNanos = nowNanos;
    }
    return isQuiet;
  }

  /** Once this is false, it stays so. */
  boolean isQuietSince(long nanos) {
    return isQuiet() && busyNanos - nanos < 0;
  }

  private boolean hasLull(WorkerStatus status, long nowNanos) {
    long answered = status.counters().getOrDefault(AdmissionQueue.ANSWERED, 0L);
    long work = answered + status.counters().getOrDefault("visits", 0L);
    if (!status.codeHash().equals(codeHash)) {
      codeHash = status.codeHash();
      answeredBefore = answered;
      lullNanos = MIN_LULL.toNanos();
    }
    if (!status.ready()
        || worker.backend().isDraining()
        || (work - windowWork) * 1e9 / (nowNanos - windowNanos) > MAX_WORK_PER_SECOND) {
      busyNanos = nowNanos;
      long earnedNanos = LULL_FOR_A_CALL.toNanos() * (answered - answeredBefore);
      lullNanos = Math.clamp(earnedNanos, MIN_LULL.toNanos(), MAX_LULL.toNanos());
    }
    windowWork = work;
    return nowNanos - busyNanos >= lullNanos;
  }
}
