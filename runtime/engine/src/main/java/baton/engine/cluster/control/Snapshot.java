package baton.engine.cluster.control;

import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.Streams;
import baton.engine.state.Partitioner;
import baton.steps.bytes.Tag;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * The commit record of a snapshot. It describes the state of every partition at one position, as a
 * full copy with its {@link Layers} (the base) and the incremental snapshots after it (the deltas).
 *
 * @param fingerprintKey the secret behind the fingerprints in request records. A cluster that is
 *     restored from a backup has a new ID, but keeps this.
 * @param generation the one that cut its delta
 * @param horizonMillis no request after this position will read the record of an ID that is dated
 *     before it, so stores and bases may drop those
 * @param recentIndexes the indexes of the last few deltas, newest first; each leads further back
 * @param streamOffsets for each stream, an offset that everything written after this cut lies
 *     beyond
 * @param spare the base as it was before its last layer, or else the base before. It and the deltas
 *     after it are kept, for restores that are still reading them.
 * @param bytesSinceBase of the deltas since the full copy, even those that are now in layers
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
      @Tag(4) List<Long> streamOffsets,
      @Tag(value = 5, since = ClusterVersion.V0_4_0) Optional<Layers> layers) {
    public static final Base EMPTY = new Base(0, BlobRef.NONE, 0, NO_MARKS);

    public Base(long number, BlobRef index, long bytes, List<Long> streamOffsets) {
      this(number, index, bytes, streamOffsets, Optional.empty());
    }

    public Base with(Layers all) {
      return new Base(number, index, bytes, streamOffsets, Optional.of(all));
    }

    /** A restore from it needs the deltas after the snapshot of this number. */
    public long lastNumber() {
      return layers.map(Layers::number).orElse(number);
    }

    /** The top layer's, or else the full copy's. */
    public BlobRef lastIndex() {
      return layers.map(Layers::index).orElse(index);
    }

    /** Before compression, with its layers. */
    public long totalBytes() {
      return bytes + layers.map(Layers::bytes).orElse(0L);
    }

    /** Neither it nor the deltas after it need anything of that stream before this offset. */
    public long firstNeededOffset(int stream) {
      return layers
          .filter(_ -> stream != Streams.BASES)
          .map(Layers::streamOffsets)
          .orElse(streamOffsets)
          .get(stream);
    }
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

  /** Of the deltas that no layer has. */
  public long unmergedBytes() {
    return bytesSinceBase - base.layers().map(Layers::deltaBytes).orElse(0L);
  }

  /** The log keeps every delta of this number or a later one. */
  public long oldestKeptNumber() {
    return Math.min(spare.lastNumber(), firstCheckpointNumber());
  }

  /** Every base of this number or a later one is kept, with its layers. */
  public long oldestBaseNumber() {
    return Math.min(spare.number(), firstCheckpointNumber());
  }

  /** Whether all that an earlier snapshot consists of is still kept. */
  public boolean keepsStateOf(Snapshot earlier) {
    return earlier.base.number() >= oldestBaseNumber()
        && earlier.base.lastNumber() >= oldestKeptNumber();
  }

  private long firstCheckpointNumber() {
    return checkpoints.isEmpty() ? Long.MAX_VALUE : checkpoints.getFirst().number();
  }

  /** The log keeps the input that follows the snapshot of this number. */
  public long oldestInputNumber() {
    return checkpoints.isEmpty() ? Math.max(0, number - 1) : checkpoints.getFirst().number();
  }
}
