package baton.server.archive;

import baton.engine.cluster.code.ProgramCache;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.Snapshot;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The committed state of the log when it was read: its latest snapshot and code, and the batches
 * since.
 *
 * @param manifests the batches after the snapshot
 */
public record LogHead(Snapshot snapshot, DeployedCode code, List<Manifest> manifests) {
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

  /** Differs after a restore. It is a hash, since the cluster's ID is a secret. */
  public String clusterName() {
    byte[] id = ByteBuffer.allocate(Long.BYTES).putLong(snapshot.clusterId()).array();
    return ProgramCache.hashOf(id).substring(0, 16);
  }
}
