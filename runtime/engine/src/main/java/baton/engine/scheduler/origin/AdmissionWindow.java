package baton.engine.scheduler.origin;

/**
 * A heuristic: how many requests an origin may have under way, so that they run within a target
 * time. More would only queue at the busiest actor, where they hold luggage and can no longer be
 * refused. The rest wait in the admission queue. Its gain is in journal page 193.
 *
 * <p>A request that ran after some time, with some number under way, has measured a rate. The limit
 * is what that rate gets through in the target time (Little's law). Only requests that have run are
 * measured, so those that wait for a frozen worker widen the window, and the others go on. The wait
 * for the manifest is left out, since a slow log is no reason to run less.
 *
 * <p>All origins share the queues at the hosts. One whose requests take a little longer would give
 * way to the others until it had nothing left. So one that runs less than an even share of the
 * cluster's requests widens its window to that share. See journal page 691.
 */
final class AdmissionWindow {
  static final long TARGET_NANOS = 200_000_000;
  static final int MIN_LIMIT = 32;

  /**
   * Batches of fewer requests are dear, so these may take twice the target time, as an even share
   * may.
   */
  static final int BATCHING_LIMIT = 512;

  /** After this long, what has been measured counts half. */
  private static final long HALF_LIFE_NANOS = 250_000_000;

  /**
   * Quick requests end first, and say nothing of the slow ones among them. So the window is also
   * never wider than this many times the recent count, which is about what ran in the last second.
   */
  private static final int RECENT_COUNTS_IN_A_SECOND = 3;

  /** The legs of a huge cluster are slow, so it gets the target once more for so many shards. */
  private static final int SHARDS_FOR_A_FURTHER_TARGET = 256;

  /** Some queue is standing if more than one request in this many takes over the target time. */
  private static final int REQUESTS_FOR_A_LATE_ONE = 100;

  private static final int FAR_TOO_WIDE = 4;

  /**
   * Some requests take longer than the target with no queue at all, as long chains do among slow
   * workers. A narrower window would only lower their rate, so they may take this many times what
   * they do in the narrowest.
   */
  private static final double UNQUEUED_TIMES = 1.5;

  private static final long MAX_UNQUEUED_NANOS = 2_000_000_000;

  /** The window narrows again after this long, unless the requests have become quick. */
  private static final long UNQUEUED_MEMORY_NANOS = 10_000_000_000L;

  private final long targetNanos;
  private final int shardCount;

  // Sums over the requests that have run lately.
  private double count;
  private double underWaySum;
  private double nanosSum;
  private double lateCount;

  private long period;

  // Likewise, how many have run in the whole cluster.
  private double clusterCount;
  private long clusterPeriod;

  // The mean time of requests in the narrowest window, and when the last of them ran.
  private double unqueuedNanos;
  private long unqueuedAtNanos;

  AdmissionWindow(int shardCount) {
    this.shardCount = shardCount;
    targetNanos = TARGET_NANOS * (1 + shardCount / SHARDS_FOR_A_FURTHER_TARGET);
  }

  /** A request that was admitted then, with that many under way, has run. */
  void ran(long admittedNanos, int underWayCount, long nowNanos) {
    if (nowNanos / HALF_LIFE_NANOS != period) {
      double kept = keptSince(period, nowNanos);
      period = nowNanos / HALF_LIFE_NANOS;
      count *= kept;
      underWaySum *= kept;
      nanosSum *= kept;
      lateCount *= kept;
    }
    count++;
    underWaySum += underWayCount;
    nanosSum += nowNanos - admittedNanos;
    lateCount += nowNanos - admittedNanos > targetNanos ? 1 : 0;
    if (underWayCount <= UNQUEUED_TIMES * MIN_LIMIT) {
      unqueuedNanos +=
          (Math.min(nowNanos - admittedNanos, MAX_UNQUEUED_NANOS) - unqueuedNanos) / MIN_LIMIT;
      unqueuedAtNanos = nowNanos;
    } else if (nowNanos - unqueuedAtNanos > UNQUEUED_MEMORY_NANOS) {
      unqueuedNanos = 0;
    }
  }

  /** That many more requests have run, of all origins together. */
  void clusterRan(long ranCount, long nowNanos) {
    clusterCount = clusterCount * keptSince(clusterPeriod, nowNanos) + ranCount;
    clusterPeriod = nowNanos / HALF_LIFE_NANOS;
  }

  int limit() {
    double timely = targetNanos * underWaySum / Math.max(1, nanosSum);
    double steady = REQUESTS_FOR_A_LATE_ONE * lateCount > count ? damped(timely) : timely;
    double evenShare = steady * clusterCount / shardCount / Math.max(1, count);
    double wanted =
        Math.max(
            steady,
            Math.min(
                Math.max(BATCHING_LIMIT, evenShare),
                Math.max(2, UNQUEUED_TIMES * unqueuedNanos / targetNanos) * timely));
    return (int) Math.clamp(wanted, MIN_LIMIT, MIN_LIMIT + RECENT_COUNTS_IN_A_SECOND * count);
  }

  private static double keptSince(long period, long nowNanos) {
    return Math.pow(0.5, (double) Math.abs(nowNanos / HALF_LIFE_NANOS - period));
  }

  /**
   * While a queue grows, mostly the requests that avoid it end, and while it shrinks, mostly those
   * in it. So each change of the limit seems to call for more of the same, and it would swing. It
   * therefore goes only a part of the way, unless it is far too wide. See journal page 522.
   */
  private double damped(double timely) {
    double underWay = Math.max(1, underWaySum / count);
    return timely < underWay / FAR_TOO_WIDE ? timely : underWay * Math.cbrt(timely / underWay);
  }
}
