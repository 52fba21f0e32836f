package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.Format14;
import baton.engine.cluster.format.StoredCodec;
import baton.engine.cluster.port.ClusterVersion;
import baton.steps.bytes.Tag;

/**
 * Tells one snapshot from that of the same number in any other history, such as the one that
 * follows when old copies of the log are put back.
 *
 * @param fingerprintKey which a cluster shares only with those restored from its backups
 * @param indexChecksum of its delta's index, which has the checksums of the changes and of the
 *     indexes before
 */
public record SnapshotStamp(
    @Tag(1) long clusterId,
    @Tag(2) long fingerprintKey,
    @Tag(3) long number,
    @Tag(4) long position,
    @Tag(5) long timeMillis,
    @Tag(6) long digest,
    @Tag(7) int indexChecksum,
    @Tag(value = 8, since = ClusterVersion.V0_4_0) long epochId) {
  static final StoredCodec<SnapshotStamp> CODEC =
      StoredCodec.of(SnapshotStamp.class, Format14.SNAPSHOT_STAMP);

  public static SnapshotStamp of(Snapshot snapshot) {
    return new SnapshotStamp(
        snapshot.clusterId(),
        snapshot.fingerprintKey(),
        snapshot.number(),
        snapshot.position(),
        snapshot.timeMillis(),
        snapshot.digest(),
        snapshot.recentIndexes().isEmpty() ? 0 : snapshot.recentIndexes().getFirst().checksum(),
        snapshot.epochId());
  }
}
