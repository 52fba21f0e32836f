package baton.engine.cluster.storage;

import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Format14;
import baton.engine.cluster.format.StoredCodec;
import baton.engine.cluster.port.ClusterVersion;
import baton.steps.bytes.Tag;
import java.util.List;
import java.util.Optional;

/**
 * The table of contents of one delta, base or layer: where each of its parts is.
 *
 * @param previous the snapshot that a delta follows, at which a base was begun, or at which a layer
 *     ends. The control stream soon forgets it, and it names the indexes before this, so a reader
 *     goes back many at a step.
 * @param batches a delta's {@link Batches} if the log keeps its input, and else {@link
 *     BlobRef#NONE}
 * @param beneath for a layer, the base as it was without it
 * @param deltaChecksums for a layer, the {@link SnapshotStamp#indexChecksum} of each snapshot from
 *     its last back to the one before its first. By these a disk that holds one of them is known to
 *     be of this history.
 */
public record SnapshotIndex(
    @Tag(1) long number,
    @Tag(2) Snapshot previous,
    @Tag(3) List<SnapshotPart> parts,
    @Tag(4) BlobRef batches,
    @Tag(value = 5, since = ClusterVersion.V0_4_0) Optional<Snapshot.Base> beneath,
    @Tag(value = 6, since = ClusterVersion.V0_4_0) List<Integer> deltaChecksums) {
  public static final StoredCodec<SnapshotIndex> CODEC =
      StoredCodec.of(SnapshotIndex.class, Format14.SNAPSHOT_INDEX);
  public static final int REACH = 32;

  /** The batches whose changes a delta holds, in order. */
  public record Batches(@Tag(1) List<LoggedBatch> all) {
    public static final StoredCodec<Batches> CODEC =
        StoredCodec.of(Batches.class, Format14.BATCHES);
  }

  public SnapshotIndex(long number, Snapshot previous, List<SnapshotPart> parts) {
    this(number, previous, parts, BlobRef.NONE);
  }

  public SnapshotIndex(long number, Snapshot previous, List<SnapshotPart> parts, BlobRef batches) {
    this(number, previous, parts, batches, Optional.empty(), List.of());
  }

  public static SnapshotIndex ofLayer(
      Snapshot.Base beneath, Snapshot last, List<SnapshotPart> parts, List<Integer> checksums) {
    return new SnapshotIndex(
        last.number(), last, parts, BlobRef.NONE, Optional.of(beneath), checksums);
  }

  /** Whether its parts are still kept, now that this snapshot is committed. */
  public boolean isKeptAt(Snapshot latest) {
    boolean isDelta = previous.number() == number - 1;
    return isDelta
        ? number >= latest.oldestKeptNumber()
        : beneath.map(Snapshot.Base::number).orElse(number) >= latest.oldestBaseNumber();
  }

  /** The indexes of the deltas just before, newest first. */
  public List<BlobRef> earlier() {
    return previous.recentIndexes();
  }
}
