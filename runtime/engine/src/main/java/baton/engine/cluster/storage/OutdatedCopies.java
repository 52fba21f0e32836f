package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.Disk;
import java.util.BitSet;

/**
 * Finds the copies on a disk that are cheaper to fetch anew from their owners than to bring up to
 * date from the log. A worker keeps what it no longer needs, so a new standby often has an old
 * copy. One that would need the bucket is always among them, since a live owner does not wait for
 * that.
 */
final class OutdatedCopies {
  /** So few deltas cost less than a scan of the owner's disk. */
  private static final int MAX_HARMLESS_LAG = 32;

  /** About what reading one small record takes from the log. */
  private static final long FETCH_BYTES = 512 << 10;

  /** About so many neighbouring partitions of a delta come with one fetch. */
  private static final int PARTITIONS_IN_A_FETCH = 32;

  private OutdatedCopies() {}

  static BitSet among(
      BitSet partitions, PartitionWatermarks watermarks, Snapshot latest, Disk disk) {
    long deltaBytes =
        latest.bytesSinceBase() / Math.max(1, latest.number() - latest.base().number());
    long oldestNumber = Restore.oldestWithoutBucket(latest);
    BitSet outdated = watermarks.between(1, oldestNumber);
    outdated.and(partitions);
    BitSet left = watermarks.between(oldestNumber, latest.number() - MAX_HARMLESS_LAG);
    left.and(partitions);
    while (!left.isEmpty()) {
      long watermark = watermarks.lowestOf(left);
      BitSet group = watermarks.between(watermark, watermark + 1);
      group.and(left);
      left.andNot(group);
      long fetchedBytes = FETCH_BYTES * Math.ceilDiv(group.cardinality(), PARTITIONS_IN_A_FETCH);
      if ((latest.number() - watermark) * Math.min(deltaBytes, fetchedBytes)
          > disk.lastingBytes(group)) {
        outdated.or(group);
      }
    }
    return outdated;
  }
}
