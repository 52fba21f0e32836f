package baton.engine.cluster.storage;

import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.RecordCodec;
import java.util.List;

/**
 * The table of contents of one delta or base: where in the log each of its parts is.
 *
 * @param previous the snapshot that a delta follows, or at which a base was begun. The control
 *     stream soon forgets it, and it names the indexes before this, so a reader goes back many at a
 *     step.
 * @param manifests a delta's {@link Manifests} if the log keeps its input, and else {@link
 *     BlobRef#NONE}
 */
public record SnapshotIndex(
    long number, Snapshot previous, List<SnapshotPart> parts, BlobRef manifests) {
  public static final RecordCodec<SnapshotIndex> CODEC = RecordCodec.of(SnapshotIndex.class);
  public static final int REACH = 32;

  /** The batches whose changes a delta holds, in order. */
  public record Manifests(List<Manifest> all) {
    public static final RecordCodec<Manifests> CODEC = RecordCodec.of(Manifests.class);
  }

  public SnapshotIndex(long number, Snapshot previous, List<SnapshotPart> parts) {
    this(number, previous, parts, BlobRef.NONE);
  }

  /** The indexes of the deltas just before, newest first. */
  public List<BlobRef> earlier() {
    return previous.recentIndexes();
  }
}
