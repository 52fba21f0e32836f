package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The deltas that wait in memory for their snapshot to be committed, or for their turn at the disk.
 */
final class HeldDeltas {
  /** The deltas of this many snapshots before the latest are kept, whatever their size. */
  static final int REACH = 3;

  /**
   * So many are kept if there is room. A restore takes many snapshots, and could otherwise be
   * followed by one after another.
   */
  private static final int MAX_REACH = 128;

  private final long roomBytes;
  private final List<HeldDelta> deltas = new ArrayList<>();
  private final TreeMap<Long, Long> generationOfCommitted = new TreeMap<>();

  HeldDeltas(long roomBytes) {
    this.roomBytes = roomBytes;
  }

  /** It replaces any that an earlier generation cut for the same snapshot. */
  void add(HeldDelta delta) {
    deltas.removeIf(
        other ->
            other.number() == delta.number()
                && other.generation() <= delta.generation()
                && other.partitions().intersects(delta.partitions()));
    deltas.add(delta);
    dropOldest(delta.number() - 1);
  }

  /**
   * An outsider may have read a snapshot that the log then dropped, and missed the one that a later
   * generation cut in its place. So only the latest generation's deltas count as committed.
   */
  void snapshotCommitted(Snapshot snapshot) {
    generationOfCommitted.values().removeIf(generation -> generation != snapshot.generation());
    generationOfCommitted.put(snapshot.number(), snapshot.generation());
    generationOfCommitted.headMap(snapshot.number() - MAX_REACH).clear();
    deltas.removeIf(delta -> delta.generation() < snapshot.generation());
    dropOldest(snapshot.number());
  }

  /** Keeps only the compressed form, so that an ended generation's overlay can be collected. */
  void dropUncompressed() {
    deltas.removeIf(it -> it.streamed() != null);
    deltas.replaceAll(
        it ->
            new HeldDelta(
                it.generation(), it.number(), it.partitions(), it.chunks(), it.storedKinds()));
  }

  void dropThoseIn(PartitionWatermarks watermarks) {
    deltas.removeIf(delta -> watermarks.lowestOf(delta.partitions()) >= delta.number());
  }

  /** Those whose snapshot was committed in the generation that cut them. */
  List<HeldDelta> committed() {
    return deltas.stream()
        .filter(it -> Long.valueOf(it.generation()).equals(generationOfCommitted.get(it.number())))
        .toList();
  }

  /**
   * The committed deltas that take those partitions from one snapshot to a later one, in order.
   * Empty if any is missing.
   */
  Optional<List<HeldDelta>> covering(BitSet partitions, long after, long last) {
    return covering(committed(), partitions, after, last);
  }

  /** Likewise for one snapshot as that generation cut it, whether or not it was committed. */
  Optional<List<HeldDelta>> ofCut(long generation, long number, BitSet partitions) {
    return covering(
        deltas.stream().filter(it -> it.generation() == generation).toList(),
        partitions,
        number - 1,
        number);
  }

  private static Optional<List<HeldDelta>> covering(
      List<HeldDelta> among, BitSet partitions, long after, long last) {
    List<HeldDelta> found =
        among.stream()
            .filter(it -> it.number() > after && it.number() <= last)
            .filter(it -> it.partitions().intersects(partitions))
            .sorted(Comparator.comparingLong(HeldDelta::number))
            .toList();
    // No two deltas of one snapshot share a partition, so counting them is enough.
    long coveredCount =
        found.stream()
            .mapToLong(it -> partitions.stream().filter(it.partitions()::get).count())
            .sum();
    return coveredCount == (last - after) * partitions.cardinality()
        ? Optional.of(found)
        : Optional.empty();
  }

  private void dropOldest(long latestNumber) {
    long bytes = 0;
    for (Iterator<HeldDelta> newestFirst = deltas.reversed().iterator(); newestFirst.hasNext(); ) {
      HeldDelta delta = newestFirst.next();
      for (byte[] chunk : delta.chunks()) {
        bytes += chunk.length;
      }
      if (delta.number() < latestNumber - (bytes <= roomBytes ? MAX_REACH : REACH)) {
        newestFirst.remove();
      }
    }
  }
}
