package baton.engine.cluster.settings;

import baton.engine.settings.Agreed;
import baton.engine.settings.RangeCheck;
import baton.steps.Help;
import baton.steps.Range;

/**
 * How often state is written to the log, and how long the log keeps it.
 *
 * @param maxUncutBytes no batch opens while a worker has this much changed state that no snapshot
 *     has been started on.
 * @param minBytesBetweenBases a base is written once the deltas since the last have this size, and
 *     the two together are three times as large as that base and as the state. A layer needs this
 *     much in the deltas since the last.
 * @param trimMillis the least time between two trims of the log.
 */
public record SnapshotSettings(
    @Help("The time between snapshots. It also bounds how much input a recovery must " + "replay.")
        @Agreed
        @Range(min = Settings.TICK_MILLIS)
        int snapshotMillis,
    @Help(
            "Several workers take a snapshot up to five times as often, once this many requests for "
                + "each of them, up to 16, have run since the last. That shortens a failover under load.")
        @Agreed
        @Range(min = 1)
        int snapshotRequests,
    @Range(min = 1 << 8, max = Range.HEAP) long maxUncutBytes,
    @Range(min = 1 << 10, max = 1L << 50) long minBytesBetweenBases,
    @Help(
            "The least time between two layers of a base. With a bucket, the log keeps the deltas of "
                + "one to three such times.")
        @Range(min = 0)
        int layerMillis,
    @Help(
            "How fast the whole cluster writes a base, so that the log has room for batches. To a "
                + "bucket, each four workers write this fast.")
        @Range(min = 1 << 16, max = 1L << 40)
        long baseBytesPerSecond,
    @Range(min = Settings.TICK_MILLIS) int trimMillis,
    @Help(
            "The log keeps its deltas and input for at least this long, so that a reader of "
                + "the feed can resume, and a backup can be restored to any position. No reader can"
                + " make it keep more.")
        @Agreed
        @Range(min = 0, max = 30 * 86_400)
        int keepFeedSeconds,
    @Help(
            "How often stores are compacted and a base is written, so that old copies leave "
                + "even a quiet cluster. Zero means keepRepliesSeconds but at least a minute, and a"
                + " day without that.")
        @Range(min = 0)
        int purgeSeconds) {
  public static final SnapshotSettings DEFAULT =
      new SnapshotSettings(
          /* snapshotMillis= */ 700,
          /* snapshotRequests= */ 2_000,
          /* maxUncutBytes= */ 128 << 20,
          /* minBytesBetweenBases= */ 256 << 20,
          /* layerMillis= */ 60_000,
          /* baseBytesPerSecond= */ 100 << 20,
          /* trimMillis= */ 5_000,
          /* keepFeedSeconds= */ 0,
          /* purgeSeconds= */ 0);

  public SnapshotSettings {
    RangeCheck.require(
        SnapshotSettings.class,
        snapshotMillis,
        snapshotRequests,
        maxUncutBytes,
        minBytesBetweenBases,
        layerMillis,
        baseBytesPerSecond,
        trimMillis,
        keepFeedSeconds,
        purgeSeconds);
  }
}
