package baton.engine.cluster.storage;

import baton.engine.cluster.port.Disk;
import baton.engine.state.Change;
import java.util.BitSet;
import java.util.List;

/** Reads some partitions of a disk in short steps, and packs each receiver's share of a step. */
final class FillScan {
  /** A larger part would hold up the requests that share its connection. */
  private static final int MAX_STEP_BYTES = 2 << 20;

  /** A worker with little room for changes takes smaller steps. */
  private static final int STEPS_IN_THE_UNCUT_BYTES = 32;

  /**
   * What one advance of the scan counts as at least, so that a step ends even if it finds little.
   */
  private static final int ADVANCE_BYTES = 32 << 10;

  /** All the keys that one step has found, and whether they are the last. */
  record Step(List<List<byte[]>> chunksByShare, boolean isLast) {}

  private final Disk.Scan scan;
  private final long horizonMillis;
  private final long stepBytes;
  private long readBytes;

  /**
   * @param horizonMillis a committed snapshot's. Records of requests dated before it are left out.
   */
  FillScan(Disk disk, BitSet partitions, long horizonMillis, long maxUncutBytes) {
    scan = disk.scan(partitions);
    this.horizonMillis = horizonMillis;
    stepBytes = Math.clamp(maxUncutBytes / STEPS_IN_THE_UNCUT_BYTES, 1, MAX_STEP_BYTES);
  }

  /** Blocks. The shares may overlap, as when a partition gets both a new owner and a standby. */
  Step next(List<BitSet> shares) {
    List<Chunk.Packer> packers = shares.stream().map(_ -> new Chunk.Packer()).toList();
    boolean hasMore = true;
    for (readBytes = 0; hasMore && readBytes < stepBytes; readBytes += ADVANCE_BYTES) {
      hasMore = scan.advance(change -> add(change, shares, packers));
    }
    return new Step(
        packers.stream().map(each -> each.take().stream().map(Chunk::bytes).toList()).toList(),
        !hasMore);
  }

  void cancel() {
    scan.cancel();
  }

  private void add(Change change, List<BitSet> shares, List<Chunk.Packer> packers) {
    if (change.dateMillis() >= horizonMillis) {
      for (int i = 0; i < shares.size(); i++) {
        if (shares.get(i).get(change.partition())) {
          packers.get(i).add(change);
          readBytes += change.sizeBytes();
        }
      }
    }
  }
}
