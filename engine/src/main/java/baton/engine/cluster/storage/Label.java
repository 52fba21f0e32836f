package baton.engine.cluster.storage;

import baton.engine.cluster.format.Codec;
import baton.engine.cluster.port.Disk;
import baton.engine.state.Change;
import baton.engine.state.Partitions;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** {@link Stamps} as a disk holds them. Whatever takes a disk blocks. */
public record Label(long clusterId, List<Group> groups) {
  private static final byte[] KEY = {(byte) 0xFF, (byte) 0xFF, 's'};
  private static final Codec<Label> CODEC = Codec.of(Label.class);

  /** The partitions that have one stamp. */
  public record Group(long number, BitSet partitions) {}

  static Label blank(long clusterId) {
    return new Label(clusterId, List.of());
  }

  /** Empties the disk unless it is that cluster's, and returns the label that it had. */
  static Optional<Label> claim(Disk disk, long clusterId) {
    Optional<Label> found = Optional.ofNullable(disk.read(KEY)).map(CODEC::decode);
    if (found.isEmpty() || found.get().clusterId() != clusterId) {
      blank(~clusterId).writeTo(disk); // After a crash half-way, it must be nobody's.
      disk.erase(0, Partitions.COUNT);
      blank(clusterId).writeTo(disk);
    }
    return found;
  }

  void writeTo(Disk disk) {
    disk.write(List.of(new Change(KEY, CODEC.encode(this))));
  }
}
