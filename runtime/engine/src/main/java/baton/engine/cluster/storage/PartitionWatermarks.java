package baton.engine.cluster.storage;

import baton.engine.cluster.format.PartitionRanges;
import baton.engine.state.Partitioner;
import baton.engine.state.Partitions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * For each partition of a disk, a snapshot whose every change it is known to hold. Watermarks are
 * written after the data, so they may be behind but never ahead. An empty disk holds snapshot zero.
 */
final class PartitionWatermarks {
  private final long clusterId;
  private final Partitioner partitioner;
  private final TreeMap<Long, BitSet> partitionsByNumber = new TreeMap<>();

  PartitionWatermarks(DiskMetadata metadata) {
    clusterId = metadata.clusterId();
    partitioner = metadata.partitioner();
    BitSet all = new BitSet();
    all.set(0, Partitions.COUNT);
    partitionsByNumber.put(0L, all);
    metadata.groups().forEach(group -> set(group.partitions(), group.number()));
  }

  void set(BitSet partitions, long number) {
    partitionsByNumber.values().forEach(others -> others.andNot(partitions));
    partitionsByNumber.computeIfAbsent(number, _ -> new BitSet()).or(partitions);
    partitionsByNumber.values().removeIf(BitSet::isEmpty);
  }

  /** The partitions whose watermark is at least the first number and below the second. */
  BitSet between(long from, long to) {
    BitSet found = new BitSet();
    partitionsByNumber.subMap(from, Math.max(from, to)).values().forEach(found::or);
    return found;
  }

  /** The largest long if there are no partitions. */
  long lowestOf(BitSet partitions) {
    for (Map.Entry<Long, BitSet> group : partitionsByNumber.entrySet()) {
      if (group.getValue().intersects(partitions)) {
        return group.getKey();
      }
    }
    return Long.MAX_VALUE;
  }

  long highest() {
    return partitionsByNumber.lastKey();
  }

  long[] toArray() {
    long[] watermarks = new long[Partitions.COUNT];
    partitionsByNumber.forEach(
        (number, partitions) ->
            PartitionRanges.forEach(
                partitions, (from, to) -> Arrays.fill(watermarks, from, to, number)));
    return watermarks;
  }

  DiskMetadata toMetadata() {
    List<DiskMetadata.Group> groups = new ArrayList<>();
    partitionsByNumber.forEach(
        (number, partitions) ->
            groups.add(new DiskMetadata.Group(number, (BitSet) partitions.clone())));
    return new DiskMetadata(clusterId, groups, partitioner);
  }
}
