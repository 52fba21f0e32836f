package baton.engine.cluster.serving;

/**
 * Says when the shard may take its next turn, as a network card coalesces interrupts. A peer
 * message costs two system calls and a wake-up however little it holds, so a turn takes a least
 * time for each peer message that it sends. Whatever arrives meanwhile shares the next turn's peer
 * messages. Idle time is saved up, so a lone request never waits. Its gain is in journal page 194.
 */
final class TurnPacer {
  static final long MAX_SAVED_NANOS = 8_000_000;

  /** Between two turns, the thread looks for urgent work about this often. */
  private static final int LOOKS_IN_A_TURN = 4;

  private long frameNanos;
  private long nextTurnNanos;
  private long turnNanos;

  TurnPacer(long nowNanos) {
    nextTurnNanos = nowNanos - MAX_SAVED_NANOS;
  }

  long nextTurnNanos() {
    return nextTurnNanos;
  }

  /** The least time between two urgent peer messages to one neighbour. */
  long urgentGapNanos() {
    return turnNanos / 2;
  }

  /** How long the thread should sleep before it looks at any event, so that none wakes it. */
  long restNanos(long nowNanos) {
    return Math.clamp(
        nextTurnNanos - nowNanos,
        0,
        Math.max(turnNanos / LOOKS_IN_A_TURN, LOOKS_IN_A_TURN * frameNanos));
  }

  /**
   * Ends the turn that began at that time, whose peer messages each had that {@link PacketPrice}. A
   * turn itself counts as one more.
   */
  void took(long beganNanos, int frameCount, long priceNanos) {
    frameNanos = priceNanos;
    turnNanos = frameNanos * (1 + frameCount);
    nextTurnNanos = Math.max(nextTurnNanos, beganNanos - MAX_SAVED_NANOS) + turnNanos;
  }
}
