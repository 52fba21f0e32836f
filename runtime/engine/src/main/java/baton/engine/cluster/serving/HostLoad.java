package baton.engine.cluster.serving;

/**
 * Tells whether a host's thread is busy enough to be worth relieving. Objects that pass between
 * threads cost cache misses, so a pipeline takes more processor time in all.
 */
final class HostLoad {
  private static final long PERIOD_NANOS = 50_000_000;

  // Relief takes two fifths of the work off the thread, so it ends only well below where it began.
  private static final int BUSY_FROM_PERCENT = 65;
  private static final int BUSY_DOWN_TO_PERCENT = 35;

  private long periodStartNanos;
  private long workedNanos;
  private boolean isBusy;

  HostLoad(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  void worked(long nanos) {
    workedNanos += nanos;
  }

  boolean isBusy(long nowNanos) {
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos >= PERIOD_NANOS) {
      isBusy =
          workedNanos >= elapsedNanos / 100 * (isBusy ? BUSY_DOWN_TO_PERCENT : BUSY_FROM_PERCENT);
      periodStartNanos = nowNanos;
      workedNanos = 0;
    }
    return isBusy;
  }
}
