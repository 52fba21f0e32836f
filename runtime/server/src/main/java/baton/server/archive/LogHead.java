package baton.server.archive;

import baton.engine.cluster.code.ProgramCache;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Timeline;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The committed state of the log when it was read: its latest snapshot and code, and the batches
 * since.
 *
 * @param manifests the batches after the snapshot
 * @param version the cluster's
 */
public record LogHead(
    Snapshot snapshot,
    DeployedCode code,
    List<Manifest> manifests,
    Timeline timeline,
    int version) {
  /** Every position that had been acknowledged is below this. */
  public long endPosition() {
    return manifests.isEmpty() ? snapshot.position() : manifests.getLast().endPosition();
  }

  /**
   * False while the snapshot lies within a batch. A replay has then cut it, and whether that gave
   * the same results as the first run shows only at the batch's end.
   */
  public boolean isSnapshotChecked() {
    return manifests.isEmpty()
        || manifests.getFirst().batch().firstPosition() >= snapshot.position();
  }

  /** The mark of that position, which the log must have reached. */
  public Mark markAt(long position) {
    if (position < 0) {
      return Mark.BEGINNING;
    }
    String epoch =
        timeline.epochBefore(position + 1).map(last -> "_" + hashOf(last.id())).orElse("");
    return new Mark(position, hashOf(snapshot.clusterId()) + epoch);
  }

  /** Whether the log is known to go on from that mark. Its epoch must not have been forgotten. */
  public boolean continues(Mark mark) {
    return mark.position() < endPosition() && mark.equals(markAt(mark.position()));
  }

  /** The IDs of clusters and epochs are secrets. */
  private static String hashOf(long secret) {
    byte[] id = ByteBuffer.allocate(Long.BYTES).putLong(secret).array();
    return ProgramCache.hashOf(id).substring(0, 16);
  }
}
