package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.Format14;
import baton.engine.cluster.format.StoredCodec;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.FatalException;
import baton.engine.state.Change;
import baton.engine.state.Partitioner;
import baton.engine.state.Partitions;
import baton.steps.bytes.Tag;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * The record on a worker's disk that says which cluster its data belongs to and how it was placed,
 * and holds its {@link PartitionWatermarks}. Every method that takes a disk blocks.
 */
public record DiskMetadata(
    @Tag(1) long clusterId,
    @Tag(2) List<Group> groups,
    @Tag(value = 3, since = ClusterVersion.V0_4_0) Partitioner partitioner) {
  private static final byte[] KEY = {(byte) 0xFF, (byte) 0xFF, 's'};
  private static final StoredCodec<DiskMetadata> CODEC =
      StoredCodec.of(DiskMetadata.class, Format14.DISK_METADATA);

  /** The partitions that have one watermark. */
  public record Group(@Tag(1) long number, @Tag(2) BitSet partitions) {}

  static DiskMetadata blank(Snapshot snapshot) {
    return new DiskMetadata(snapshot.clusterId(), List.of(), snapshot.partitioner());
  }

  static Optional<DiskMetadata> readFrom(Disk disk) {
    return Optional.ofNullable(disk.read(KEY)).map(CODEC::decode);
  }

  /**
   * Empties the disk unless it is of that snapshot's cluster, and returns the metadata that it had.
   * The {@link Witness} must have accepted the log.
   */
  static Optional<DiskMetadata> claim(Disk disk, Snapshot snapshot) {
    long clusterId = snapshot.clusterId();
    Optional<DiskMetadata> found = readFrom(disk);
    if (found.isEmpty() || found.get().clusterId() != clusterId) {
      // So that after a crash half-way it belongs to no cluster.
      new DiskMetadata(~clusterId, List.of(), snapshot.partitioner()).writeTo(disk);
      disk.erase(0, Partitions.COUNT);
      blank(snapshot).writeTo(disk);
    } else if (!found.get().partitioner().equals(snapshot.partitioner())) {
      throw new FatalException(
          "This worker's store places keys differently from the log of its cluster, so it would"
              + " find none of them. Neither has been changed.");
    }
    return found;
  }

  void writeTo(Disk disk) {
    disk.write(List.of(new Change(KEY, CODEC.encode(this))));
  }
}
