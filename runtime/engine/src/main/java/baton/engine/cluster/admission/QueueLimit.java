package baton.engine.cluster.admission;

import baton.engine.cluster.settings.AdmissionSettings;

/**
 * A heuristic: how many submissions may be queued ahead of a newcomer. It tells a flood from a mere
 * backlog by whether waits grow. Its gain is in journal page 484.
 *
 * <p><b>A worker sheds load once a newcomer would wait clearly longer than the oldest call has.</b>
 * After a stall the two waits are alike, and so they are for clients that send more only as they
 * are answered. A burst is over before anybody has waited, and the queue may stay as long as that
 * left it.
 *
 * <p>While it sheds, it queues only what keeps it busy, so that little is left when the flood ends.
 * It stops once that queue has not been full for a while, and after a set time in any case, since
 * refused clients retry, and so would always look like a flood.
 */
final class QueueLimit {
  // Parts of the setting maxQueueMillis, which is 2 s.
  private static final int SHORT_WAIT_DIVISOR = 20;
  private static final int GROWTH_DIVISOR = 4;
  private static final int SMALL_BURST_DIVISOR = 2;
  private static final int CALM_DIVISOR = 2;
  private static final int CREDIT_DIVISOR = 2;

  /** So many say little, since a worker that has been idle does not know its rate yet. */
  private static final int SUB_BATCHES_IN_A_SMALL_BURST = 2;

  private final AnswerRate rate = new AnswerRate();
  private AdmissionSettings settings;
  private long sheddingBeganMillis;
  private long shedsUntilMillis;
  private boolean isShedding;

  /** What was queued when the last burst or stall ended. */
  private int excusedCount;

  // As of the last tick.
  private long maxCount = Integer.MAX_VALUE;
  private double countPerMilli;

  QueueLimit(AdmissionSettings settings) {
    this.settings = settings;
  }

  void settingsChanged(AdmissionSettings agreed) {
    settings = agreed;
  }

  void answered(int count, long nowMillis) {
    rate.answered(count, nowMillis);
  }

  /** {@code waitMillis} is that of the oldest call of a client in the queue, or zero. */
  void tick(long waitMillis, int queuedCount, long nowMillis) {
    int longMillis = settings.maxQueueMillis();
    boolean isBurst =
        waitMillis < longMillis / SHORT_WAIT_DIVISOR
            || (waitMillis < longMillis / SMALL_BURST_DIVISOR
                && queuedCount < SUB_BATCHES_IN_A_SMALL_BURST * settings.minSubBatchLimit());
    boolean isExcused = isBurst || isShedding || !rate.hasAnsweredSince(nowMillis - waitMillis / 2);
    excusedCount = isExcused ? queuedCount : excusedCount;
    countPerMilli = rate.perMilli();
    isShedding &= nowMillis < shedsUntilMillis;
    if (isShedding) {
      maxCount = shortQueueCount();
    } else if (isExcused) {
      maxCount = Integer.MAX_VALUE;
    } else {
      long allowedMillis = Math.min(waitMillis, longMillis) + longMillis / GROWTH_DIVISOR;
      maxCount = Math.max(excusedCount + shortQueueCount(), (long) (countPerMilli * allowedMillis));
    }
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
    maxCount = shortQueueCount();
    return begins;
  }

  private long shortQueueCount() {
    return (long) (countPerMilli * settings.maxQueueMillis() / SHORT_WAIT_DIVISOR);
  }
}
