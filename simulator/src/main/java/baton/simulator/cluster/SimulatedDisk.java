package baton.simulator.cluster;

import baton.engine.cluster.port.Disk;
import baton.engine.state.Change;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A disk that can go back to any earlier moment, even one in the middle of a write. */
final class SimulatedDisk implements Disk {
  /** What a full disk throws. */
  static final class Full extends RuntimeException {}

  private final TreeMap<byte[], byte[]> contents = new TreeMap<>(Arrays::compareUnsigned);

  /** What each step replaced, with a null value where there was nothing. */
  private final List<Change> replaced = new ArrayList<>();

  boolean full;

  @Override
  public byte[] read(byte[] key) {
    return contents.get(key);
  }

  @Override
  public void write(List<Change> changes) {
    for (Change change : changes) {
      replaced.add(new Change(change.key(), contents.put(change.key(), change.value())));
      if (full) {
        throw new Full();
      }
    }
  }

  @Override
  public void scan(int partition, Consumer<Change> visitor) {
    scan(partition, partition + 1, visitor);
  }

  void scan(int fromPartition, int toPartition, Consumer<Change> visitor) {
    range(fromPartition, toPartition)
        .forEach((key, value) -> visitor.accept(new Change(key, value)));
  }

  @Override
  public void erase(int fromPartition, int toPartition) {
    scan(fromPartition, toPartition, replaced::add);
    range(fromPartition, toPartition).clear();
  }

  int stepCount() {
    return replaced.size();
  }

  void goBack(int steps) {
    for (int left = Math.min(steps, replaced.size()); left > 0; left--) {
      Change before = replaced.removeLast();
      contents.compute(before.key(), (_, _) -> before.value());
    }
  }

  private SortedMap<byte[], byte[]> range(int from, int to) {
    return contents.subMap(
        new byte[] {(byte) (from >> 8), (byte) from}, new byte[] {(byte) (to >> 8), (byte) to});
  }
}
