package baton.engine.cluster.admission;

import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.settings.AdmissionSettings;

/**
 * How many submissions a cluster of some size takes at once. No worker may admit much more than an
 * even share, so that overload is refused where it arrives.
 *
 * @param batchCount in one batch, from all workers together
 * @param shareCount one worker's even share of a full batch
 * @param subBatchCount the most that one worker puts into a batch
 * @param subBatchBytes about the most, likewise
 * @param underWayBytes a worker with large calls of this size under way holds further ones back.
 *     Those of all workers may go to one host, so this is a share of what that can hold
 * @param queueCount a worker's part of what may wait for a batch
 */
record Quotas(
    int batchCount,
    int shareCount,
    int subBatchCount,
    long subBatchBytes,
    long underWayBytes,
    int queueCount) {
  private static final int MIN_BATCH = 32_768;
  private static final int MAX_BATCH = 500_000;

  /** A larger cluster takes more at once. */
  private static final int BATCH_FOR_EACH_WORKER = 2_560;

  private static final int MIN_SUB_BATCHES_IN_HELD_BYTES = 8;
  private static final int SHARES_IN_A_SUB_BATCH = 2;
  private static final int SHARES_IN_A_QUEUE = 3;

  /** One host may be sent this many times what a worker holds for its own clients. */
  private static final int HELD_BYTES_ON_A_HOST = 2;

  /** A smaller share would gain little, since every worker may send one call of any size. */
  private static final int MIN_UNDER_WAY_BYTES = 128 << 10;

  static Quotas of(AdmissionSettings settings, int workerCount) {
    int batch =
        settings.maxBatchSize() > 0
            ? settings.maxBatchSize()
            : Math.clamp((long) BATCH_FOR_EACH_WORKER * workerCount, MIN_BATCH, MAX_BATCH);
    int share = Math.ceilDiv(batch, workerCount);
    return new Quotas(
        batch,
        share,
        Math.min(batch, Math.max(SHARES_IN_A_SUB_BATCH * share, settings.minSubBatchLimit())),
        settings.maxHeldBytes()
            / Math.max(
                MIN_SUB_BATCHES_IN_HELD_BYTES, 2 * new BroadcastTree(workerCount).groupSize()),
        Math.max(MIN_UNDER_WAY_BYTES, settings.maxHeldBytes() / workerCount * HELD_BYTES_ON_A_HOST),
        Math.max(SHARES_IN_A_QUEUE * share, settings.minSubBatchLimit()));
  }
}
