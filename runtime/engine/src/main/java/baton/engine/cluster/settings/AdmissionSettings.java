package baton.engine.cluster.settings;

import baton.engine.settings.Agreed;
import baton.engine.settings.RangeCheck;
import baton.steps.Help;
import baton.steps.Range;

/**
 * How many submissions a worker accepts, and how long it holds them.
 *
 * @param minSubBatchLimit a sub-batch or a queue of this size holds nobody up, however small an
 *     even share is.
 * @param maxQueueMillis about the longest that a worker which is answering lets a newcomer queue.
 *     The shorter times by which it notices a flood are parts of this.
 * @param queueTimeoutMillis submissions that came together are handed back, to be retried, if no
 *     batch has taken any of them for this long. A worker also sheds load for at most this long at
 *     a time.
 */
public record AdmissionSettings(
    @Help(
            "Each worker queues about three times its share of this many requests, and runs at"
                + " most four shares at once. Zero lets it grow with the cluster.")
        @Agreed
        @Range(min = 0, max = 1 << 24)
        int maxBatchSize,
    @Agreed @Range(min = 1, max = 1 << 24) int minSubBatchLimit,
    @Help("The requests that one worker holds unanswered.") @Range(min = 1) int maxHeldSubmissions,
    @Help("The memory that unanswered requests and their replies may take on one worker.")
        @Range(min = 1 << 20, max = Range.HEAP)
        long maxHeldBytes,
    @Range(min = 1) int maxQueueMillis,
    @Range(min = 100) int queueTimeoutMillis) {
  public static final AdmissionSettings DEFAULT =
      new AdmissionSettings(
          /* maxBatchSize= */ 0,
          /* minSubBatchLimit= */ 2_048,
          /* maxHeldSubmissions= */ 100_000,
          /* maxHeldBytes= */ 64 << 20,
          /* maxQueueMillis= */ 2_000,
          /* queueTimeoutMillis= */ 8_000);

  public AdmissionSettings {
    RangeCheck.require(
        AdmissionSettings.class,
        maxBatchSize,
        minSubBatchLimit,
        maxHeldSubmissions,
        maxHeldBytes,
        maxQueueMillis,
        queueTimeoutMillis);
  }

  /** The longest that a call stays queued. It leaves time to run before HTTP gives up on it. */
  public long maxWaitMillis() {
    return 5L * queueTimeoutMillis / 2;
  }
}
