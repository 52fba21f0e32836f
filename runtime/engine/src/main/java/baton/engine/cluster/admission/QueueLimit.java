package baton.engine.cluster.admission;

import baton.engine.cluster.settings.AdmissionSettings;

/**
 * A heuristic: how many submissions may be queued ahead of a newcomer. It tells a flood from a mere
 * backlog by whether waits grow. Its gain is in journal page 484.
 *
 * <p><b>A worker sheds load once a newcomer would wait clearly longer than the oldest call has.</b>
 * The two waits are alike for clients that send more only as they are answered. A burst is over
 * before anybody has waited, and the queue may stay as long as that left it. Both hold only up to
 * the worker's part of the cluster's queue, since others may have room. A stall has no such bound.
 *
 * <p>While it sheds, the limit sinks to what keeps it busy, so that little is left when the flood
 * ends. It stops once the limit has not been reached for a while, and after a set time in any case,
 * since refused clients retry, and so would always look like a flood.
 */
final class QueueLimit {
  // Parts of the setting maxQueueMillis, which is 2 s.
  private static final int SHORT_WAIT_DIVISOR = 20;
  private static final int GROWTH_DIVISOR = 4;
  private static final int SMALL_BURST_DIVISOR = 2;
  private static final int CALM_DIVISOR = 2;
  private static final int SLOW_START_DIVISOR = 4;
  private static final int CREDIT_DIVISOR = 2;

  /** So many say little, since a worker that has been idle does not know its rate yet. */
  private static final int SUB_BATCHES_IN_A_SMALL_BURST = 2;

  /** The limit sinks at this share of the rate, so that most of the usual load still gets in. */
  private static final double SINKING_SHARE = 0.25;

  private final AnswerRate rate = new AnswerRate();
  private AdmissionSettings settings;
  private Quotas quotas;
  private long sheddingBeganMillis;
  private long shedsUntilMillis;
  private boolean isShedding;

  /** A stall includes the slow start that follows it, in which the queue still grows. */
  private long stalledUntilMillis = Long.MIN_VALUE;

  /** What was queued when the last burst, stall or shedding ended. */
  private long excusedCount;

  // As of the last tick.
  private long maxCount = Integer.MAX_VALUE;
  private double countPerMilli;
  private long tickMillis;

  QueueLimit(AdmissionSettings settings, Quotas quotas) {
    this.settings = settings;
    this.quotas = quotas;
  }

  void settingsChanged(AdmissionSettings agreed, Quotas newQuotas) {
    settings = agreed;
    quotas = newQuotas;
  }

  void answered(int count, long nowMillis) {
    rate.answered(count, nowMillis);
  }

  /** The best rate of the last few seconds, or zero before any answer. */
  double countPerMilli() {
    return rate.perMilli();
  }

  /** {@code waitMillis} is that of the oldest call of a client in the queue, or zero. */
  void tick(long waitMillis, int queuedCount, long nowMillis) {
    countPerMilli = rate.perMilli();
    boolean hasWaited = waitMillis >= settings.maxQueueMillis() / SHORT_WAIT_DIVISOR;
    if (hasWaited && !rate.hasBeenBusySince(nowMillis - waitMillis / 2)) {
      stalledUntilMillis = nowMillis + settings.maxQueueMillis() / SLOW_START_DIVISOR;
    }
    boolean isStalled = hasWaited && nowMillis < stalledUntilMillis;
    excusedCount = isStalled || isShedding ? queuedCount : excusedCount;
    isShedding &= nowMillis < shedsUntilMillis;
    if (isShedding) {
      long sunkCount = (long) Math.ceil(SINKING_SHARE * countPerMilli * (nowMillis - tickMillis));
      maxCount = Math.max(countIn(SHORT_WAIT_DIVISOR), maxCount - sunkCount);
    } else if (isStalled) {
      maxCount = Integer.MAX_VALUE;
    } else if (!hasWaited || isSmallBurst(waitMillis, queuedCount)) {
      excusedCount = queuedCount;
      maxCount = fairCount();
    } else {
      long steadyCount = (long) (countPerMilli * Math.min(waitMillis, settings.maxQueueMillis()));
      maxCount =
          Math.max(
              excusedCount + countIn(SHORT_WAIT_DIVISOR),
              Math.min(fairCount(), steadyCount + countIn(GROWTH_DIVISOR)));
    }
    tickMillis = nowMillis;
  }

  private boolean isSmallBurst(long waitMillis, int queuedCount) {
    return waitMillis < settings.maxQueueMillis() / SMALL_BURST_DIVISOR
        && queuedCount < SUB_BATCHES_IN_A_SMALL_BURST * settings.minSubBatchLimit();
  }

  /** A worker that is slower than the others must not gather all that clients have in flight. */
  private long fairCount() {
    return Math.max(quotas.queueCount(), countIn(GROWTH_DIVISOR));
  }

  /** For a newcomer with that many ahead of it, of which that many more are welcome anyway. */
  Headroom headroom(long aheadCount, long assuredCount) {
    long count =
        assuredCount > 0 ? Math.max(assuredCount, maxCount - aheadCount) : maxCount - aheadCount;
    return new Headroom(count, countPerMilli, settings.maxQueueMillis() / CREDIT_DIVISOR);
  }

  /** The queue has reached its limit. Returns whether the worker begins to shed only now. */
  boolean reached(long nowMillis) {
    boolean begins = !isShedding;
    isShedding = true;
    sheddingBeganMillis = begins ? nowMillis : sheddingBeganMillis;
    shedsUntilMillis =
        Math.min(
            nowMillis + settings.maxQueueMillis() / CALM_DIVISOR,
            sheddingBeganMillis + settings.queueTimeoutMillis());
    return begins;
  }

  /** How many it answers in that part of the setting maxQueueMillis. */
  private long countIn(int divisor) {
    return (long) (countPerMilli * settings.maxQueueMillis() / divisor);
  }
}
