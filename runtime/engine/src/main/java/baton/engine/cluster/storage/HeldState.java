package baton.engine.cluster.storage;

import baton.engine.cluster.format.RecordCodec;
import java.util.List;

/**
 * The latest snapshot of which a disk, or a copy that it has set aside, may hold anything.
 *
 * @param stamps that snapshot's, or none on a disk that 0.2.0 wrote
 */
public record HeldState(long clusterId, long number, List<SnapshotStamp> stamps) {
  static final RecordCodec<HeldState> CODEC = RecordCodec.of(HeldState.class);

  static HeldState of(SnapshotStamp stamp) {
    return new HeldState(stamp.clusterId(), stamp.number(), List.of(stamp));
  }
}
