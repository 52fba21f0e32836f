package baton.engine.cluster.wire;

/**
 * Estimates how long a message was delayed on a link, as its travel time less the shortest that has
 * been seen. The two workers' clocks need not agree, since their offset cancels out.
 */
final class LinkDelay {
  /** Clocks drift apart by less than one part in this. */
  private static final int DRIFT_DIVISOR = 1_000;

  private long quickestMillis = Long.MAX_VALUE / 2;
  private long quickestArrivedMillis;

  /** Each time is by the clock of the worker where it happened. */
  long millisOf(long sentMillis, long arrivedMillis) {
    long lateMillis =
        arrivedMillis
            - sentMillis
            - quickestMillis
            - (arrivedMillis - quickestArrivedMillis) / DRIFT_DIVISOR;
    if (lateMillis > 0) {
      return lateMillis;
    }
    quickestMillis = arrivedMillis - sentMillis;
    quickestArrivedMillis = arrivedMillis;
    return 0;
  }
}
