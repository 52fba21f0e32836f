package baton.engine.cluster;

import baton.engine.cluster.port.Disk;
import baton.engine.state.Change;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A disk that can go back to any earlier moment, and that never drops an expired record. */
public final class UndoableDisk implements Disk {
  private final TreeMap<byte[], byte[]> contents = new TreeMap<>(Arrays::compareUnsigned);
  private final List<Change> undoings = new ArrayList<>();
  private long horizonMillis;
  private byte[] acknowledgment;

  @Override
  public byte[] read(byte[] key) {
    return contents.get(key);
  }

  @Override
  public void write(List<Change> changes) {
    for (Change change : changes) {
      undoings.add(new Change(change.key(), contents.get(change.key())));
      contents.compute(change.key(), (_, _) -> change.value());
    }
  }

  /** One key in each step, with the value that it had at the beginning. */
  @Override
  public Scan scan(BitSet partitions) {
    Queue<Change> left = new ArrayDeque<>(contentsOf(partitions));
    return new Scan() {
      @Override
      public boolean advance(Consumer<Change> visitor) {
        if (!left.isEmpty()) {
          visitor.accept(left.remove());
        }
        return !left.isEmpty();
      }

      @Override
      public void cancel() {
        left.clear();
      }
    };
  }

  @Override
  public void erase(int fromPartition, int toPartition) {
    BitSet erased = new BitSet();
    erased.set(fromPartition, toPartition);
    write(contentsOf(erased).stream().map(change -> new Change(change.key(), null)).toList());
  }

  @Override
  public void expireBefore(long millis) {
    horizonMillis = millis;
  }

  @Override
  public void writeAcknowledgment(byte[] note) {
    acknowledgment = note;
  }

  @Override
  public Optional<byte[]> acknowledgment() {
    return Optional.ofNullable(acknowledgment);
  }

  @Override
  public String setAside(long clusterId, byte[] note) {
    throw new AssertionError("there is only one cluster");
  }

  @Override
  public Optional<byte[]> noteOfSetAside(long clusterId) {
    return Optional.empty();
  }

  @Override
  public void dropSetAside(long clusterId) {}

  long horizonMillis() {
    return horizonMillis;
  }

  List<Change> contentsOf(BitSet partitions) {
    return contents.entrySet().stream()
        .filter(entry -> partitions.get(Change.partitionOf(entry.getKey())))
        .map(entry -> new Change(entry.getKey(), entry.getValue()))
        .toList();
  }

  int stepCount() {
    return undoings.size();
  }

  void goBack(int steps) {
    for (int left = Math.min(steps, undoings.size()); left > 0; left--) {
      Change undoing = undoings.removeLast();
      contents.compute(undoing.key(), (_, _) -> undoing.value());
    }
  }
}
