package baton.server.http.calls;

import java.util.concurrent.atomic.AtomicLong;

/**
 * A token bucket for the parts that one worker sends ahead of its responses. A write costs as much
 * as dozens of calls, so a worker with many posts open lets each gather replies until its turn. One
 * with few sends them at once. But a post that has long been open is a sign of overload, in which
 * its replies trickle in and its client has many more open, so its parts are further apart. See
 * journal pages 670 and 653.
 */
final class PartPace {
  static final long NANOS_A_PART = 500_000;

  /** One commit answers some of every open post. */
  static final int BURST_PARTS = 16;

  static final long MAX_PAUSE_NANOS = 100_000_000;

  private static final long PROMPT_NANOS = 60_000_000;

  private final AtomicLong lastTurnNanos;

  PartPace(long nowNanos) {
    lastTurnNanos = new AtomicLong(nowNanos - BURST_PARTS * NANOS_A_PART);
  }

  /** Takes the next turn, and returns how long it is until then. Any thread may call this. */
  long takeTurn(long nowNanos) {
    long turnNanos = lastTurnNanos.accumulateAndGet(nowNanos, PartPace::turnAfter);
    return Math.max(0, turnNanos - nowNanos);
  }

  /** The least time from a part that left at that age of its post to the next. */
  static long gapNanosAt(long ageNanos) {
    return Math.clamp((ageNanos - PROMPT_NANOS) / 2, 0, MAX_PAUSE_NANOS);
  }

  private static long turnAfter(long lastNanos, long nowNanos) {
    long earliest = -(BURST_PARTS - 1) * NANOS_A_PART;
    return nowNanos + Math.clamp(lastNanos + NANOS_A_PART - nowNanos, earliest, MAX_PAUSE_NANOS);
  }
}
