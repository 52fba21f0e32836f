package baton.engine.cluster.storage;

import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Format14;
import baton.engine.cluster.format.StoredCodec;
import baton.steps.bytes.Tag;
import java.util.List;

/**
 * The table of contents of one delta or base: where in the log each of its parts is.
 *
 * @param previous the snapshot that a delta follows, or at which a base was begun. The control
 *     stream soon forgets it, and it names the indexes before this, so a reader goes back many at a
 *     step.
 * @param batches a delta's {@link Batches} if the log keeps its input, and else {@link
 *     BlobRef#NONE}
 */
public record SnapshotIndex(
    @Tag(1) long number,
    @Tag(2) Snapshot previous,
    @Tag(3) List<SnapshotPart> parts,
    @Tag(4) BlobRef batches) {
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

  /** The indexes of the deltas just before, newest first. */
  public List<BlobRef> earlier() {
    return previous.recentIndexes();
  }
}
