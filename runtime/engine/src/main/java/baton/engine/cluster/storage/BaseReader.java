package baton.engine.cluster.storage;

import baton.engine.batch.RequestRecord;
import baton.engine.cluster.port.Disk;
import baton.engine.state.Change;
import java.util.BitSet;
import java.util.List;

/** Reads some partitions of a disk into the chunks of a base, a step at a time. */
public final class BaseReader {
  /** Some chunks of a base or a layer, and whether they are its last. */
  public record Step(List<Chunk> chunks, boolean isLast) {}

  private final Disk.Scan scan;
  private final long horizonMillis;
  private final long stepBytes;
  private final PartitionPackers packers;
  private long readBytes;

  /**
   * @param horizonMillis a committed snapshot's. Records of requests dated before it are left out.
   * @param stepBytes how much a step reads, and about how much stays in memory between two
   */
  public BaseReader(Disk disk, BitSet partitions, long horizonMillis, long stepBytes) {
    scan = disk.scan(partitions);
    this.horizonMillis = horizonMillis;
    this.stepBytes = stepBytes;
    packers = new PartitionPackers(partitions, stepBytes);
  }

  /** Blocks. */
  public Step next() {
    boolean hasMore = true;
    for (readBytes = 0; hasMore && readBytes < stepBytes; ) {
      hasMore = scan.advance(this::add);
    }
    return new Step(hasMore ? packers.takeFull() : packers.takeAll(), !hasMore);
  }

  public void cancel() {
    scan.cancel();
  }

  private void add(Change change) {
    if (change.dateMillis() < horizonMillis) {
      return;
    }
    readBytes += change.sizeBytes();
    packers.add(RequestRecord.withoutInternalCall(change));
  }
}
