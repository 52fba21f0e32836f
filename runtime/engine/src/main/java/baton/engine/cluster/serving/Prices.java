package baton.engine.cluster.serving;

/**
 * How much time a worker leaves for each peer message, and for each turn: what it costs, over the
 * square of the share of the time that the worker's thread is idle. So they take most of an idle
 * thread's time, and little of a busy one's. A thread that is nearly full sends as few messages as
 * the settings allow, since its peers are then mostly full too, and must read them.
 *
 * <p>A message's cost is read from the round trips of pings, since much of it is paid outside this
 * process: in the kernel, in a tunnel, and by the receiver. Where a round trip is long only for its
 * distance, that overstates it, but each hop is then slow anyway.
 *
 * <p>While some host cannot keep up, its requests wait many turns in any case. Short turns then
 * gain nothing, and take the processors that it needs, so both prices are high. If that starves the
 * host, its backlog ends, and they fall again. The gains are in journal pages 470, 524 and 651.
 */
final class Prices {
  /** A host says this often that it has a backlog. Each word holds for two such periods. */
  static final long BACKLOG_PERIOD_NANOS = 50_000_000;

  /**
   * It goes by the quickest of the last this many to twice this many round trips. Under load most
   * of them wait for a processor, which the idle time already shows.
   */
  static final int SAMPLE_COUNT = 512;

  /** A turn wakes other threads, even on a worker that has no peer. */
  static final long MIN_COST_NANOS = 10_000;

  static final long PERIOD_NANOS = 20_000_000;

  /** A ping and its answer are two messages, and most of their time is that of waking threads. */
  private static final int COSTS_IN_A_ROUND_TRIP = 24;

  private static final long TURN_COST_NANOS = 300_000;

  /** A traveller can still make a few hops before its batch's deadline. */
  private static final long MAX_TURN_NANOS = 6_000_000;

  /** A worker with few peers has few packets to save, and admits only so much in one turn. */
  private static final long BACKLOG_PACKET_NANOS = 600_000;

  private final long maxPacketNanos;
  private final long backlogPacketNanos;
  private long costNanos;
  private long leastRoundTripNanos = Long.MAX_VALUE;
  private int sampleCount;
  private long periodStartNanos;
  private long idleAtStartNanos;
  private double idleShare;
  private long backlogEndNanos = Long.MIN_VALUE;
  private boolean hasBacklog;

  /** Messages count as dear until they are measured. */
  Prices(long maxPacketNanos, int linkCount, long nowNanos, long idleNanos) {
    this.maxPacketNanos = maxPacketNanos;
    backlogPacketNanos = Math.min(BACKLOG_PACKET_NANOS, 2 * MAX_TURN_NANOS / (1 + linkCount));
    costNanos = linkCount > 0 ? maxPacketNanos : MIN_COST_NANOS;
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

  void heardOfBacklog(long nowNanos) {
    backlogEndNanos = nowNanos + 2 * BACKLOG_PERIOD_NANOS;
  }

  /** {@code idleNanos} is the thread's total so far. */
  void advance(long nowNanos, long idleNanos) {
    hasBacklog = nowNanos < backlogEndNanos;
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos >= PERIOD_NANOS) {
      idleShare = Math.clamp(idleNanos - idleAtStartNanos, 1, elapsedNanos) / (double) elapsedNanos;
      periodStartNanos = nowNanos;
      idleAtStartNanos = idleNanos;
    }
  }

  long packetNanos() {
    return Math.max(priceOf(costNanos, maxPacketNanos), hasBacklog ? backlogPacketNanos : 0);
  }

  long turnNanos() {
    return hasBacklog ? MAX_TURN_NANOS : priceOf(TURN_COST_NANOS, MAX_TURN_NANOS);
  }

  private long priceOf(long nanos, long maxNanos) {
    return idleShare == 0 ? maxNanos : (long) Math.min(maxNanos, nanos / (idleShare * idleShare));
  }
}
