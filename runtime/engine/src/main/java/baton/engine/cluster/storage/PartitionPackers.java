package baton.engine.cluster.storage;

import baton.engine.state.Change;
import baton.engine.state.Partitions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Sorts changes into separate chunks for each few partitions, so that a restore of some partitions
 * need not read all the others.
 */
final class PartitionPackers {
  private static final int CHUNK_BYTES = 256 << 10;

  private final List<Chunk.Packer> packers = new ArrayList<>();
  private final Chunk.Packer[] packerOfPartition = new Chunk.Packer[Partitions.COUNT];

  /** About {@code heldBytes} stay in chunks that are not full. */
  PartitionPackers(BitSet partitions, long heldBytes) {
    long partitionsForAPacker =
        Math.ceilDiv(partitions.cardinality(), Math.max(1, heldBytes / CHUNK_BYTES));
    int dealt = 0;
    for (int partition : partitions.stream().toArray()) {
      if (dealt++ % partitionsForAPacker == 0) {
        packers.add(new Chunk.Packer(CHUNK_BYTES));
      }
      packerOfPartition[partition] = packers.getLast();
    }
  }

  void add(Change change) {
    packerOfPartition[change.partition()].add(change);
  }

  List<Chunk> takeFull() {
    return packers.stream().flatMap(packer -> packer.takeFull().stream()).toList();
  }

  List<Chunk> takeAll() {
    return packers.stream().flatMap(packer -> packer.take().stream()).toList();
  }
}
