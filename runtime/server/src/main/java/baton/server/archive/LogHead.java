package baton.server.archive;

import baton.engine.cluster.code.ProgramCache;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Timeline;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The committed state of the log when it was read: its latest snapshot and code, and the batches
 * since.
 *
 * @param batches the settled ones after the snapshot
 * @param unsettled what follows those if the leader has died: see {@link
 *     ControlLogState#unsettledBatches}. It begins with the batches that only spools hold
 * @param version the cluster's
 */
public record LogHead(
    Snapshot snapshot,
    DeployedCode code,
    List<LoggedBatch> batches,
    List<LoggedBatch> unsettled,
    Timeline timeline,
    int version) {
  /** Every position that had been acknowledged is below this. */
  public long nextPosition() {
    return unsettled.isEmpty() ? endPosition() : unsettled.getLast().endPosition();
  }

  /** The settled position. The history below it has no gap that could still be filled. */
  public long endPosition() {
    return batches.isEmpty() ? snapshot.position() : batches.getLast().endPosition();
  }

  LogHead withoutUnsettled() {
    return new LogHead(snapshot, code, batches, List.of(), timeline, version);
  }

  /**
   * False while the snapshot lies within a batch. A replay has then cut it, and whether that gave
   * the same results as the first run shows only at the batch's end.
   */
  public boolean isSnapshotChecked() {
    return batches.isEmpty() || batches.getFirst().batch().firstPosition() >= snapshot.position();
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
