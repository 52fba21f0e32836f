package baton.engine.cluster.serving;

/**
 * How much of a turn's time one peer message must be given: what it costs, over the square of the
 * share of the time that the worker's thread is idle. So messages take most of an idle thread's
 * time, and little of a busy one's. A thread that is nearly full sends as few as the settings
 * allow, since its peers are then mostly full too, and must read them.
 *
 * <p>The cost is read from the round trips of pings, since much of it is paid outside this process:
 * in the kernel, in a tunnel, and by the receiver. Where a round trip is long only for its
 * distance, that overstates it, but each hop is then slow anyway. The gain is in journal page 470.
 */
final class PacketPrice {
  /** A ping and its answer are two messages, and most of their time is that of waking threads. */
  private static final int COSTS_IN_A_ROUND_TRIP = 8;

  /**
   * It goes by the quickest of the last this many to twice this many round trips. Under load most
   * of them wait for a processor, which the idle time already shows.
   */
  static final int SAMPLE_COUNT = 512;

  /** A turn wakes other threads, even on a worker that has no peer. */
  static final long MIN_COST_NANOS = 10_000;

  static final long PERIOD_NANOS = 20_000_000;

  private final long maxNanos;
  private long costNanos;
  private long priceNanos;
  private long leastRoundTripNanos = Long.MAX_VALUE;
  private int sampleCount;
  private long periodStartNanos;
  private long idleAtStartNanos;

  /** Messages count as dear until they are measured. */
  PacketPrice(long maxNanos, boolean hasPeers, long nowNanos, long idleNanos) {
    this.maxNanos = maxNanos;
    costNanos = hasPeers ? maxNanos : MIN_COST_NANOS;
    priceNanos = maxNanos;
    periodStartNanos = nowNanos;
    idleAtStartNanos = idleNanos;
  }

  void noteRoundTrip(long nanos) {
    leastRoundTripNanos = Math.min(leastRoundTripNanos, nanos);
    long measuredNanos = Math.max(MIN_COST_NANOS, leastRoundTripNanos / COSTS_IN_A_ROUND_TRIP);
    costNanos = Math.min(costNanos, measuredNanos);
    if (++sampleCount == SAMPLE_COUNT) {
      costNanos = measuredNanos;
      leastRoundTripNanos = Long.MAX_VALUE;
      sampleCount = 0;
    }
  }

  /** {@code idleNanos} is the thread's total so far. */
  long nanosAt(long nowNanos, long idleNanos) {
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos >= PERIOD_NANOS) {
      double idleShare =
          Math.clamp(idleNanos - idleAtStartNanos, 1, elapsedNanos) / (double) elapsedNanos;
      priceNanos = (long) Math.min((double) maxNanos, costNanos / (idleShare * idleShare));
      periodStartNanos = nowNanos;
      idleAtStartNanos = idleNanos;
    }
    return priceNanos;
  }
}
