package baton.engine.cluster.support;

/**
 * Says how long the engine thread rests between two turns of its loop, as a network card coalesces
 * interrupts. A frame costs two system calls and a wake-up however little it holds, so a turn takes
 * a least time for each frame that it sends. Whatever arrives meanwhile wakes nobody, and shares
 * the next turn's frames. Idle time is saved up, so a lone request never waits. Its gain is in
 * journal page 194.
 */
public final class TurnPacer {

  /** A request takes about a dozen turns, so this bounds its wait in a large cluster. */
  static final long MAX_TURN_NANOS = 4_000_000;

  static final long MAX_SAVED_NANOS = 8_000_000;

  private final long frameNanos;
  private long nextTurnNanos;
  private int frameCount;

  /** A turn itself counts as one more frame. */
  public TurnPacer(long frameNanos, long nowNanos) {
    this.frameNanos = frameNanos;
    nextTurnNanos = nowNanos - MAX_SAVED_NANOS;
  }

  public void sentFrame() {
    frameCount++;
  }

  /** Ends the turn that began at that time. It returns zero if the next may begin at once. */
  public long restNanos(long beganNanos, long nowNanos) {
    long savedNanos = Math.min(MAX_SAVED_NANOS, beganNanos - nextTurnNanos);
    long turnNanos = Math.min(MAX_TURN_NANOS, frameNanos * (1 + frameCount));
    frameCount = 0;
    nextTurnNanos = beganNanos - Math.max(0, savedNanos) + turnNanos;
    return Math.max(0, nextTurnNanos - nowNanos);
  }
}
