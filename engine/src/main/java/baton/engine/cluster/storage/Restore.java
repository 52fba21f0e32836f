package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.format.Ranges;
import baton.engine.cluster.format.Receipt;
import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.Log;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Brings some partitions of a disk up to a snapshot, from the log, a few megabytes in each job.
 * Nothing else may write those partitions from its first step to its last.
 */
final class Restore {
  /** A part, and the partitions that need it. */
  private record Need(Receipt receipt, BitSet partitions) {}

  final Snapshot target;
  final BitSet partitions;
  private final BitSet fromBase = new BitSet();
  private final long[] startNumbers;

  /** Null until the indexes have been read. */
  private ArrayDeque<List<Need>> groupsLeft;

  private long readBytes;

  Restore(Snapshot target, BitSet partitions, long[] stamps) {
    this.target = target;
    this.partitions = partitions;
    startNumbers = stamps.clone();
    for (int partition : partitions.stream().toArray()) {
      long stamp = stamps[partition];
      if (stamp > 0 && stamp < target.spare().number()) {
        throw new IllegalStateException("a partition is too old for deltas, but has a stamp");
      }
      if (stamp == 0 && target.base().number() > 0) {
        fromBase.set(partition);
        startNumbers[partition] = target.base().number();
      }
    }
  }

  boolean usesBase() {
    return !fromBase.isEmpty();
  }

  long readBytes() {
    return readBytes;
  }

  /** Whether the log keeps all that it reads, now that this later snapshot counts. */
  boolean isKeptAt(Snapshot latest) {
    return latest.spare().number() == target.spare().number();
  }

  /** Blocks, and returns whether it was the last. A step that the log fails can be taken again. */
  boolean step(Log log, Disk disk) {
    if (groupsLeft == null) {
      groupsLeft = new ArrayDeque<>(Groups.of(allNeeds(log), need -> need.receipt().length()));
      // A base has no deletions, so it would leave in place whatever an interrupted restore or
      // erasure left behind.
      Ranges.forEach(fromBase, disk::erase);
    }
    if (!groupsLeft.isEmpty()) {
      apply(groupsLeft.getFirst(), log, disk);
      groupsLeft.removeFirst();
    }
    return groupsLeft.isEmpty();
  }

  private void apply(List<Need> group, Log log, Disk disk) {
    List<byte[]> chunks = Blobs.read(log, group.stream().map(Need::receipt).toList());
    for (int i = 0; i < chunks.size(); i++) {
      Chunk.writeAll(List.of(chunks.get(i)), group.get(i).partitions(), disk);
      readBytes += chunks.get(i).length;
    }
  }

  private List<Need> allNeeds(Log log) {
    List<Need> needs = new ArrayList<>();
    if (usesBase()) {
      needs.addAll(needsOf(Index.CODEC.decode(Blobs.read(log, target.base().index())), fromBase));
    }
    deltaNeedsNewestFirst(log).reversed().forEach(needs::addAll);
    return needs;
  }

  private List<List<Need>> deltaNeedsNewestFirst(Log log) {
    long oldest =
        partitions.stream().mapToLong(partition -> startNumbers[partition]).min().orElseThrow();
    List<List<Need>> deltas = new ArrayList<>();
    List<Receipt> reachable = target.recentIndexes();
    for (long left = target.number() - oldest; left > 0; left -= Index.REACH) {
      for (byte[] bytes :
          Blobs.read(log, reachable.subList(0, (int) Math.min(left, Index.REACH)))) {
        Index index = Index.CODEC.decode(bytes);
        deltas.add(needsOf(index, lacking(index.number())));
        reachable = index.earlier();
      }
    }
    return deltas;
  }

  private BitSet lacking(long number) {
    BitSet lacking = new BitSet();
    for (int partition = partitions.nextSetBit(0);
        partition >= 0;
        partition = partitions.nextSetBit(partition + 1)) {
      if (startNumbers[partition] < number) {
        lacking.set(partition);
      }
    }
    return lacking;
  }

  private static List<Need> needsOf(Index index, BitSet wanted) {
    return index.parts().stream()
        .filter(part -> part.partitions().intersects(wanted))
        .map(part -> new Need(part.receipt(), wanted))
        .toList();
  }
}
