package baton.engine.cluster.storage;

import baton.engine.batch.RequestRecord;
import baton.engine.cluster.port.Disk;
import baton.engine.state.Change;
import baton.engine.state.Partitions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Reads some partitions of a disk into the chunks of a base, a step at a time. A disk gives keys in
 * the order that they were written, so they are sorted into separate chunks for each few
 * partitions. A restore of some partitions then need not read all the others.
 */
public final class BaseReader {
  private static final int CHUNK_BYTES = 256 << 10;

  /** Some chunks of the base, and whether they are its last. */
  public record Step(List<Chunk> chunks, boolean isLast) {}

  private final Disk.Scan scan;
  private final long horizonMillis;
  private final long stepBytes;
  private final List<Chunk.Packer> packers = new ArrayList<>();
  private final Chunk.Packer[] packerOfPartition = new Chunk.Packer[Partitions.COUNT];
  private long readBytes;

  /**
   * @param horizonMillis a committed snapshot's. Records of requests dated before it are left out.
   * @param stepBytes how much a step reads, and about how much stays in memory between two
   */
  public BaseReader(Disk disk, BitSet partitions, long horizonMillis, long stepBytes) {
    scan = disk.scan(partitions);
    this.horizonMillis = horizonMillis;
    this.stepBytes = stepBytes;
    long partitionsForAPacker =
        Math.ceilDiv(partitions.cardinality(), Math.max(1, stepBytes / CHUNK_BYTES));
    int dealt = 0;
    for (int partition : partitions.stream().toArray()) {
      if (dealt++ % partitionsForAPacker == 0) {
        packers.add(new Chunk.Packer(CHUNK_BYTES));
      }
      packerOfPartition[partition] = packers.getLast();
    }
  }

  /** Blocks. */
  public Step next() {
    boolean hasMore = true;
    for (readBytes = 0; hasMore && readBytes < stepBytes; ) {
      hasMore = scan.advance(this::add);
    }
    List<Chunk> chunks = new ArrayList<>();
    for (Chunk.Packer packer : packers) {
      chunks.addAll(hasMore ? packer.takeFull() : packer.take());
    }
    return new Step(chunks, !hasMore);
  }

  public void cancel() {
    scan.cancel();
  }

  private void add(Change change) {
    if (change.dateMillis() < horizonMillis) {
      return;
    }
    readBytes += change.sizeBytes();
    packerOfPartition[change.partition()].add(RequestRecord.withoutInternalCall(change));
  }
}
