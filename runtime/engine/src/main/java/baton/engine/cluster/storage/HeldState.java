package baton.engine.cluster.storage;

import baton.engine.cluster.format.Format14;
import baton.engine.cluster.format.StoredCodec;
import baton.steps.bytes.Tag;
import java.util.List;

/**
 * The latest snapshot of which a disk, or a copy that it has set aside, may hold anything.
 *
 * @param stamps that snapshot's, or none on a disk that 0.2.0 wrote
 */
public record HeldState(
    @Tag(1) long clusterId, @Tag(2) long number, @Tag(3) List<SnapshotStamp> stamps) {
  static final StoredCodec<HeldState> CODEC = StoredCodec.of(HeldState.class, Format14.HELD_STATE);

  static HeldState of(SnapshotStamp stamp) {
    return new HeldState(stamp.clusterId(), stamp.number(), List.of(stamp));
  }
}
