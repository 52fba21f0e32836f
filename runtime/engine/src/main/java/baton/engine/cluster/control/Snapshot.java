package baton.engine.cluster.control;

import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.Streams;
import baton.engine.state.Partitioner;
import baton.steps.bytes.Tag;
import java.util.Collections;
import java.util.List;

/**
 * The commit record of a snapshot. It describes the state of every partition at one position, as a
 * full copy (the base) and the incremental snapshots after it (the deltas).
 *
 * @param fingerprintKey the secret behind the fingerprints in request records. A cluster that is
 *     restored from a backup has a new ID, but keeps this.
 * @param generation the one that cut its delta
 * @param horizonMillis no request after this position will read the record of an ID that is dated
 *     before it, so stores and bases may drop those
 * @param recentIndexes the indexes of the last few deltas, newest first; each leads further back
 * @param streamOffsets for each stream, an offset that everything written after this cut lies
 *     beyond
 * @param spare the base before. Deltas after it are kept, for restores that are still reading them.
 * @param storedKinds every class and constant that this or any earlier state may hold, as the
 *     application numbers them. A deploy may remove the others.
 * @param checkpoints oldest first, and empty unless {@code keepFeedSeconds} is set
 * @param epochId that of the {@link Timeline}'s epoch before its position. It is zero before
 *     cluster version 17, and in the snapshot that a founding or a restore writes.
 * @param partitioner the one that placed its keys, which every later snapshot keeps
 */
@Tag(6)
public record Snapshot(
    @Tag(1) long clusterId,
    @Tag(2) long fingerprintKey,
    @Tag(3) long number,
    @Tag(4) long generation,
    @Tag(5) long position,
    @Tag(6) long timeMillis,
    @Tag(7) long horizonMillis,
    @Tag(8) long digest,
    @Tag(9) List<BlobRef> recentIndexes,
    @Tag(10) List<Long> streamOffsets,
    @Tag(11) Base base,
    @Tag(12) Base spare,
    @Tag(13) long bytesSinceBase,
    @Tag(14) KindSet storedKinds,
    @Tag(15) List<Checkpoint> checkpoints,
    @Tag(value = 16, since = ClusterVersion.V0_4_0) long epochId,
    @Tag(value = 17, since = ClusterVersion.V0_4_0) Partitioner partitioner)
    implements ControlEntry {
  private static final List<Long> NO_MARKS = Collections.nCopies(Streams.COUNT, 0L);

  /** In the year 2112. */
  private static final long MAX_RESTORE_MICROS = 1L << 52;

  /**
   * A full copy, begun once the snapshot of that number was committed. It was read from disks that
   * went on applying deltas, so it is exact only with the later deltas on top.
   */
  public record Base(
      @Tag(1) long number,
      @Tag(2) BlobRef index,
      @Tag(3) long bytes,
      @Tag(4) List<Long> streamOffsets) {
    public static final Base EMPTY = new Base(0, BlobRef.NONE, 0, NO_MARKS);
  }

  /** The empty state that a cluster is born with. Its ID must be random, and secret. */
  public static Snapshot first(long clusterId, long generation, Partitioner partitioner) {
    return new Snapshot(
        clusterId,
        clusterId,
        0,
        generation,
        0,
        0,
        0,
        0,
        List.of(),
        NO_MARKS,
        Base.EMPTY,
        Base.EMPTY,
        0,
        KindSet.EMPTY,
        List.of(),
        0,
        partitioner);
  }

  /** Whether its cluster began with a restore from a backup. */
  public boolean isOfRestoredCluster() {
    return clusterId != fingerprintKey;
  }

  /**
   * The ID for a cluster that is restored from this snapshot at that time. It exceeds the
   * fingerprint key by the time, which puts restores in order and is as secret as the key.
   */
  public long idOfRestoreAt(long epochMicros) {
    return fingerprintKey + Math.max(epochMicros, restoreMicros(clusterId, fingerprintKey) + 1);
  }

  /** When that cluster was restored. Zero if it never was, or by 0.2.0, whose IDs were random. */
  public static long restoreMicros(long clusterId, long fingerprintKey) {
    long micros = clusterId - fingerprintKey;
    return micros > 0 && micros < MAX_RESTORE_MICROS ? micros : 0;
  }

  /** The log keeps every base and delta of this number or a later one. */
  public long oldestKeptNumber() {
    return checkpoints.isEmpty()
        ? spare.number()
        : Math.min(spare.number(), checkpoints.getFirst().number());
  }

  /** The log keeps the input that follows the snapshot of this number. */
  public long oldestInputNumber() {
    return checkpoints.isEmpty() ? Math.max(0, number - 1) : checkpoints.getFirst().number();
  }
}
