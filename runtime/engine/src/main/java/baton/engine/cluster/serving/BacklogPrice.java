package baton.engine.cluster.serving;

/**
 * The least {@link PacketPrice} while some host cannot keep up. Its requests then wait many turns
 * in any case, so short turns gain nothing, and their packets and wake-ups take the processors that
 * it needs. If long turns starve that host, its backlog ends, and so do they. The gain is in
 * journal page 524.
 */
final class BacklogPrice {
  /** A host says this often that it has a backlog. Each word holds for two such periods. */
  static final long PERIOD_NANOS = 50_000_000;

  /** A traveller can still make a few hops before its batch's deadline. */
  private static final long MAX_TURN_NANOS = 6_000_000;

  /** A worker with few peers has few packets to save, and admits only so much in one turn. */
  private static final int WORKERS_FOR_THE_LONGEST_TURN = 10;

  private final long priceNanos;
  private long endNanos = Long.MIN_VALUE;

  BacklogPrice(int workerCount) {
    priceNanos = MAX_TURN_NANOS / Math.max(WORKERS_FOR_THE_LONGEST_TURN, workerCount);
  }

  void heardOfBacklog(long nowNanos) {
    endNanos = nowNanos + 2 * PERIOD_NANOS;
  }

  long nanosAt(long nowNanos) {
    return nowNanos < endNanos ? priceNanos : 0;
  }
}
