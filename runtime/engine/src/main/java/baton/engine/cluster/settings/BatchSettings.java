package baton.engine.cluster.settings;

import baton.engine.cluster.port.Log;
import baton.engine.settings.Agreed;
import baton.engine.settings.RangeCheck;
import baton.steps.Help;
import baton.steps.Range;

/**
 * When batches are opened, how they are logged, and which request IDs they accept.
 *
 * @param maxUndurableBatches batches that may be open while their manifests are not yet durable.
 * @param batchGapMillis batches are opened a millisecond apart for each worker and each 100
 *     requests, up to this, unless requests come one at a time. However small, each costs syncs on
 *     three log nodes, and rounds on every worker.
 * @param maxUnsnapshotted no batch opens while this many submissions are in no committed snapshot.
 * @param maxInlineBytes a batch of at most this size is logged in its manifest, with one append
 *     instead of two.
 * @param minPipelinedBytes when this much comes for a busy host at once, other threads encode it.
 * @param hedgeMillis a sub-batch that the log has not taken after this long, and far longer than
 *     usual, is sent twice.
 * @param asyncScheduler whether to use the scheduler without rounds, with which one slow worker
 *     holds up only the requests that need it. See journal/121. {@code BATON_SCHEDULER=rounds} in
 *     the environment turns it off, for any test and its child processes.
 */
public record BatchSettings(
    @Agreed @Range(min = 1, max = 64) int maxUndurableBatches,
    @Range(min = 0, max = 1_000) int batchGapMillis,
    @Range(min = 1) int maxUnsnapshotted,
    @Agreed @Range(min = 0, max = Log.MAX_RECORD_BYTES) int maxInlineBytes,
    @Range(min = 0) int minPipelinedBytes,
    @Range(min = 1) int hedgeMillis,
    @Help(
            "A request whose ID is a UUIDv7 expires when its date is at least this old. Zero "
                + "keeps every reply for good, though what has already expired stays so.")
        @Agreed
        @Range(min = 0)
        int keepRepliesSeconds,
    @Help(
            "Whether a new request is refused unless its ID is a UUIDv7, since no other can "
                + "expire.")
        @Agreed
        boolean datedIdsOnly,
    @Agreed boolean asyncScheduler) {
  public static final BatchSettings DEFAULT =
      new BatchSettings(
          /* maxUndurableBatches= */ 3,
          /* batchGapMillis= */ 12,
          /* maxUnsnapshotted= */ 2_000_000,
          /* maxInlineBytes= */ 32 << 10,
          /* minPipelinedBytes= */ 32 << 10,
          /* hedgeMillis= */ 75,
          /* keepRepliesSeconds= */ 0,
          /* datedIdsOnly= */ false,
          /* asyncScheduler= */ !"rounds".equals(System.getenv("BATON_SCHEDULER")));

  public BatchSettings {
    RangeCheck.require(
        BatchSettings.class,
        maxUndurableBatches,
        batchGapMillis,
        maxUnsnapshotted,
        maxInlineBytes,
        minPipelinedBytes,
        hedgeMillis,
        keepRepliesSeconds,
        datedIdsOnly,
        asyncScheduler);
  }
}
