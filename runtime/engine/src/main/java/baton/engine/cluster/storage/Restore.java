package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.format.PartitionRanges;
import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.Log;
import baton.engine.state.Compressor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Brings some partitions of a disk up to a snapshot, from the log, in steps of a few megabytes.
 * Nothing else may write those partitions from its first step to its last.
 *
 * <p>Deltas may be trimmed within minutes, and layers are kept for much longer. So a restore that
 * needs any layer ends at the last one, and leaves the rest to the next.
 */
final class Restore {
  private static final int MIN_STEP_BYTES = 1 << 20;
  private static final int MAX_STEP_BYTES = 4 << 20;

  /** Several steps are in memory at once, so a worker with little room for changes takes less. */
  private static final int STEPS_IN_THE_UNCUT_BYTES = 32;

  /** Enough for even a small restore to keep several cores busy. */
  private static final int WANTED_STEP_COUNT = 12;

  /** Some parts of the log. Steps may be fetched at the same time, but must be written in order. */
  static final class Step {
    private final List<Need> needs;

    private Step(List<Need> needs) {
      this.needs = needs;
    }

    /** Blocks while it reads and decodes them. If the log fails, it can be called again. */
    Fetched fetch(Log log) {
      List<byte[]> chunks = Blobs.read(log, needs.stream().map(Need::blobRef).toList());
      List<Chunk.Contents> contents = new ArrayList<>();
      try (Compressor compressor = new Compressor()) {
        for (int i = 0; i < chunks.size(); i++) {
          contents.add(Chunk.select(chunks.get(i), needs.get(i).partitions(), compressor));
        }
      }
      return new Fetched(contents);
    }
  }

  /** A step's changes, in order. */
  record Fetched(List<Chunk.Contents> contents) {
    /** Blocks. */
    void writeTo(Disk disk) {
      contents.forEach(each -> each.writeTo(disk));
    }
  }

  /** A part, and the partitions that need it. */
  private record Need(BlobRef blobRef, int plainBytes, BitSet partitions) {}

  final Snapshot target;

  /** Those of the wanted ones that it restores. */
  final BitSet partitions;

  /** The snapshot that they reach. */
  final long number;

  /** Those of which the disk holds nothing yet. */
  final BitSet fromNothing = new BitSet();

  private final BitSet fromBase = new BitSet();
  private final long[] startNumbers;

  /** The one whose layers it reads, or null if it reads deltas instead. */
  private final Snapshot.Base layered;

  private long readBytes;

  Restore(Snapshot target, BitSet wanted, long[] watermarks) {
    this.target = target;
    boolean hasLayers = target.base().layers().isPresent();
    BitSet far = new BitSet();
    for (int partition : wanted.stream().toArray()) {
      long watermark = watermarks[partition];
      if (watermark > 0 && watermark < target.spare().number()) {
        throw new IllegalStateException("a partition is too old for deltas, but has a watermark");
      }
      far.set(partition, watermark == 0 ? hasLayers : watermark < target.spare().lastNumber());
    }
    // A base that has a layer has the same full copy as the spare.
    layered = far.isEmpty() ? null : hasLayers ? target.base() : target.spare();
    partitions = far.isEmpty() ? wanted : far;
    number = far.isEmpty() ? target.number() : layered.lastNumber();
    startNumbers = watermarks.clone();
    for (int partition : partitions.stream().toArray()) {
      fromNothing.set(partition, watermarks[partition] == 0);
      if (watermarks[partition] == 0 && target.base().number() > 0) {
        fromBase.set(partition);
        startNumbers[partition] = target.base().number();
      }
    }
  }

  /** The lowest watermark above zero from which a restore reads nothing of a bucket. */
  static long oldestWithoutBucket(Snapshot target) {
    Snapshot.Base spare = target.spare();
    return Math.max(1, spare.lastIndex().isInBucket() ? spare.lastNumber() : spare.number());
  }

  boolean usesBase() {
    return !fromBase.isEmpty();
  }

  long readBytes() {
    return readBytes;
  }

  /** Whether the log keeps all that it reads, now that this later snapshot is committed. */
  boolean isKeptAt(Snapshot latest) {
    return latest.spare().number() == target.spare().number()
        && (layered != null || oldestStartNumber() >= latest.spare().lastNumber());
  }

  /** Blocks while it reads the indexes. If the log fails, it can be called again. */
  List<Step> plan(Log log, Disk disk, long maxUncutBytes) {
    List<Need> needs = allNeeds(log);
    // A base has no deletions, so it would leave in place whatever an interrupted restore or
    // erasure left behind.
    PartitionRanges.forEach(fromBase, disk::erase);
    readBytes = needs.stream().mapToLong(need -> need.blobRef().length()).sum();
    long plainBytes = needs.stream().mapToLong(Need::plainBytes).sum();
    long stepBytes =
        Math.min(
            Math.clamp(plainBytes / WANTED_STEP_COUNT, MIN_STEP_BYTES, MAX_STEP_BYTES),
            maxUncutBytes / STEPS_IN_THE_UNCUT_BYTES);
    return TransferSteps.of(needs, Need::plainBytes, stepBytes).stream().map(Step::new).toList();
  }

  private List<Need> allNeeds(Log log) {
    List<Need> needs = new ArrayList<>();
    if (usesBase()) {
      needs.addAll(needsOf(StateIndexes.read(log, target.base().index()), fromBase));
    }
    List<List<Need>> newestFirst = new ArrayList<>();
    Consumer<SnapshotIndex> note =
        index -> newestFirst.add(needsOf(index, lacking(index.number())));
    if (layered != null) {
      StateIndexes.forEachLayerBackTo(log, oldestStartNumber(), layered, note);
    } else {
      StateIndexes.forEachDeltaBackTo(log, oldestStartNumber(), target, note);
    }
    newestFirst.reversed().forEach(needs::addAll);
    return needs;
  }

  private long oldestStartNumber() {
    return partitions.stream().mapToLong(partition -> startNumbers[partition]).min().orElseThrow();
  }

  private BitSet lacking(long someNumber) {
    BitSet lacking = new BitSet();
    for (int partition = partitions.nextSetBit(0);
        partition >= 0;
        partition = partitions.nextSetBit(partition + 1)) {
      if (startNumbers[partition] < someNumber) {
        lacking.set(partition);
      }
    }
    return lacking;
  }

  private static List<Need> needsOf(SnapshotIndex index, BitSet wanted) {
    return index.parts().stream()
        .filter(part -> part.partitions().intersects(wanted))
        .map(part -> new Need(part.blobRef(), part.plainBytes(), wanted))
        .toList();
  }
}
