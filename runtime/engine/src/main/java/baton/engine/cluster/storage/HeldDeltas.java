package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * The deltas that wait in memory for their snapshot to be committed, or for their turn at the disk.
 */
final class HeldDeltas {
  /** A disk that is further behind than this many snapshots reads the log. */
  static final int REACH = 3;

  private final List<HeldDelta> deltas = new ArrayList<>();
  private final TreeMap<Long, Long> generationOfCommitted = new TreeMap<>();

  /** It replaces any that an earlier generation cut for the same snapshot. */
  void add(HeldDelta delta) {
    deltas.removeIf(
        other ->
            other.number() == delta.number()
                && other.generation() <= delta.generation()
                && other.partitions().intersects(delta.partitions()));
    deltas.add(delta);
  }

  /**
   * An outsider may have read a snapshot that the log then dropped, and missed the one that a later
   * generation cut in its place. So only the latest generation's deltas count as committed.
   */
  void snapshotCommitted(Snapshot snapshot) {
    generationOfCommitted.values().removeIf(generation -> generation != snapshot.generation());
    generationOfCommitted.put(snapshot.number(), snapshot.generation());
    generationOfCommitted.headMap(snapshot.number() - REACH).clear();
    deltas.removeIf(delta -> delta.number() < snapshot.number() - REACH);
  }

  /** Keeps only the compressed form, so that an ended generation's overlay can be collected. */
  void dropUncompressed() {
    deltas.replaceAll(
        it -> new HeldDelta(it.generation(), it.number(), it.partitions(), it.chunks()));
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
}
