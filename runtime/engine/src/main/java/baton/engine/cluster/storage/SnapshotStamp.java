package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.RecordCodec;

/**
 * Tells one snapshot from that of the same number in any other history, such as the one that
 * follows when old copies of the log are put back.
 *
 * @param fingerprintKey which a cluster shares only with those restored from its backups
 * @param indexChecksum of its delta's index, which has the checksums of the changes and of the
 *     indexes before
 */
public record SnapshotStamp(
    long clusterId,
    long fingerprintKey,
    long number,
    long position,
    long timeMillis,
    long digest,
    int indexChecksum) {
  static final RecordCodec<SnapshotStamp> CODEC = RecordCodec.of(SnapshotStamp.class);

  public static SnapshotStamp of(Snapshot snapshot) {
    return new SnapshotStamp(
        snapshot.clusterId(),
        snapshot.fingerprintKey(),
        snapshot.number(),
        snapshot.position(),
        snapshot.timeMillis(),
        snapshot.digest(),
        snapshot.recentIndexes().isEmpty() ? 0 : snapshot.recentIndexes().getFirst().checksum());
  }
}
