package baton.engine.cluster.serving;

/**
 * Says when the shard may take its next turn, as a network card coalesces interrupts. A turn wakes
 * the hosts and runs through cold code however little has come, and what it sends waits for its
 * link in any case. So whatever arrives for a while shares the next one. Idle time is saved up, so
 * a lone request never waits. The gains are in journal pages 194 and 651.
 */
final class TurnPacer {
  static final long MAX_SAVED_NANOS = 8_000_000;

  /** While each link sends once, the thread looks for urgent work about this often. */
  private static final int LOOKS_IN_A_ROUND = 4;

  private long nextTurnNanos;
  private long lookNanos;

  TurnPacer(long nowNanos) {
    nextTurnNanos = nowNanos - MAX_SAVED_NANOS;
  }

  long nextTurnNanos() {
    return nextTurnNanos;
  }

  /** How long the thread should sleep before it looks at any event, so that none wakes it. */
  long restNanos(long nowNanos) {
    return Math.clamp(nextTurnNanos - nowNanos, 0, lookNanos);
  }

  /**
   * Ends the turn that began at that time, and left so many links with something to send. It lasts
   * until each of them can have sent once, and itself counts as one more. But it need be no longer
   * than its own price.
   */
  void took(long beganNanos, int linkCount, Prices prices) {
    long roundNanos = prices.packetNanos() * (1 + linkCount);
    lookNanos = Math.max(roundNanos / LOOKS_IN_A_ROUND, LOOKS_IN_A_ROUND * prices.packetNanos());
    nextTurnNanos =
        Math.max(nextTurnNanos, beganNanos - MAX_SAVED_NANOS)
            + Math.min(roundNanos, prices.turnNanos());
  }
}
