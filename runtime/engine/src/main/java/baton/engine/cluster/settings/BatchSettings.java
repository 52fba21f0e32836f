package baton.engine.cluster.settings;

import baton.engine.cluster.port.Log;
import baton.engine.settings.Agreed;
import baton.engine.settings.RangeCheck;
import baton.steps.Help;
import baton.steps.Range;

/**
 * When batches get positions, how they are logged, and which request IDs they accept.
 *
 * @param maxUnsnapshotted no batch gets positions while this many submissions are in no committed
 *     snapshot, or four times as many while a snapshot waits for an open position.
 * @param maxInlineBytes a batch of at most this size is logged in its manifest, with one append
 *     instead of two.
 * @param maxManifestInputBytes the leader appends the small batches that exceed this in a manifest.
 * @param minPipelinedBytes other threads decode and encode for a busy host, and for any that gets
 *     this much at once.
 * @param hedgeMillis a batch that the log has not taken after this long, and far longer than usual,
 *     is sent twice.
 */
public record BatchSettings(
    @Range(min = 1) int maxUnsnapshotted,
    @Agreed @Range(min = 0, max = Log.MAX_RECORD_BYTES) int maxInlineBytes,
    @Range(min = 0, max = Log.MAX_RECORD_BYTES / 2) int maxManifestInputBytes,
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
        boolean datedIdsOnly) {
  public static final BatchSettings DEFAULT =
      new BatchSettings(
          /* maxUnsnapshotted= */ 2_000_000,
          /* maxInlineBytes= */ 32 << 10,
          /* maxManifestInputBytes= */ 400 << 10,
          /* minPipelinedBytes= */ 256 << 10,
          /* hedgeMillis= */ 75,
          /* keepRepliesSeconds= */ 0,
          /* datedIdsOnly= */ false);

  public BatchSettings {
    RangeCheck.require(
        BatchSettings.class,
        maxUnsnapshotted,
        maxInlineBytes,
        maxManifestInputBytes,
        minPipelinedBytes,
        hedgeMillis,
        keepRepliesSeconds,
        datedIdsOnly);
  }
}
