package baton.simulator.cluster;

import baton.engine.cluster.port.Disk;
import baton.engine.state.Change;
import baton.engine.state.HashedKey;
import baton.engine.state.Partitions;
import baton.engine.state.StateKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A disk that can go back to any earlier moment, even one in the middle of a write. */
final class SimulatedDisk implements Disk {
  /** What a full disk throws. */
  static final class Full extends RuntimeException {}

  record Copy(byte[] note, List<Change> contents) {}

  /** What a scan does with a key that was written after it began. {@link Disk} allows each. */
  private enum Rewritten {
    VISITED_IF_EQUAL,
    /** As by the real store. */
    SKIPPED,
    VISITED_AS_IT_IS
  }

  private static final int KEYS_IN_A_SCAN_STEP = 32;

  private final TreeMap<byte[], byte[]> contents = new TreeMap<>(Arrays::compareUnsigned);

  /** What each step replaced, with a null value where there was nothing. */
  private final List<Change> replaced = new ArrayList<>();

  /** A copy of the disk, by its cluster. */
  final Map<Long, Copy> setAside = new TreeMap<>();

  /** What has been read for a base or a fill, even if the disk has since been emptied. */
  final Set<StateKey> scannedKeys = new HashSet<>();

  /** Of the jobs that write. */
  final JobStall stall = new JobStall();

  boolean hasNotedObjection;

  boolean full;
  int maxKeyCount = Integer.MAX_VALUE;

  /** Whether it claims that every third read would wait. */
  boolean isPagedOut;

  /** It claims to hold this much more than it does. */
  long extraLastingBytes;

  /** Whether it claims to have one step after another to do. */
  boolean isAlwaysBusy;

  /** How long it claims that it took to open. */
  long openingMillis;

  private byte[] acknowledgment;
  private int acknowledgmentCount;
  private long busyStep;
  private int askedCount;
  private Rewritten rewritten = Rewritten.VISITED_IF_EQUAL;
  private boolean keepsExpired;

  /** Lets that number choose among the behaviours that {@link Disk} leaves open. */
  void vary(long variant) {
    rewritten = Rewritten.values()[Math.floorMod(variant, Rewritten.values().length)];
    keepsExpired = variant % 2 != 0;
  }

  @Override
  public boolean isInMemory(HashedKey key) {
    return !isPagedOut || ++askedCount % 3 != 0;
  }

  @Override
  public long unfinishedStep() {
    return isAlwaysBusy ? ++busyStep : stall.holdsAny() ? 1 : 0;
  }

  @Override
  public byte[] read(byte[] key) {
    return contents.get(key);
  }

  @Override
  public void write(List<Change> changes) {
    for (Change change : changes) {
      replaced.add(new Change(change.key(), contents.get(change.key())));
      contents.compute(change.key(), (_, _) -> change.isDeletion() ? null : change.value().clone());
      if (full || keyCount() > maxKeyCount) {
        throw new Full();
      }
    }
  }

  /** A few keys at a time. */
  @Override
  public Scan scan(BitSet partitions) {
    Queue<Map.Entry<byte[], byte[]>> left = new ArrayDeque<>();
    contents.forEach(
        (key, value) -> {
          if (partitions.get(Change.partitionOf(key))) {
            left.add(Map.entry(key, value));
          }
        });
    return new Scan() {
      @Override
      public boolean advance(Consumer<Change> visitor) {
        for (int i = 0; i < KEYS_IN_A_SCAN_STEP && !left.isEmpty(); i++) {
          Map.Entry<byte[], byte[]> next = left.remove();
          if (isVisited(next.getValue(), contents.get(next.getKey()))) {
            scannedKeys.add(StateKey.decode(next.getKey()));
            visitor.accept(new Change(next.getKey(), contents.get(next.getKey())));
          }
        }
        return !left.isEmpty();
      }

      @Override
      public void cancel() {
        left.clear();
      }
    };
  }

  /** Each write stores a new array. */
  private boolean isVisited(byte[] atStart, byte[] now) {
    return switch (rewritten) {
      case VISITED_IF_EQUAL -> Arrays.equals(atStart, now);
      case SKIPPED -> atStart == now;
      case VISITED_AS_IT_IS -> now != null;
    };
  }

  @Override
  public long openingMillis() {
    return openingMillis;
  }

  @Override
  public long lastingBytes(BitSet partitions) {
    return extraLastingBytes
        + contents.entrySet().stream()
            .filter(entry -> partitions.get(Change.partitionOf(entry.getKey())))
            .mapToLong(entry -> new Change(entry.getKey(), entry.getValue()).lastingBytes())
            .sum();
  }

  /** As early as it may, or else never. The real store waits for a compaction. */
  @Override
  public void expireBefore(long horizonMillis) {
    if (horizonMillis > 0 && !keepsExpired) {
      contents.keySet().removeIf(key -> new Change(key, null).dateMillis() < horizonMillis);
    }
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

  @Override
  public void writeAcknowledgment(byte[] note) {
    acknowledgment = note;
    acknowledgmentCount++;
  }

  @Override
  public Optional<byte[]> acknowledgment() {
    return Optional.ofNullable(acknowledgment);
  }

  @Override
  public String setAside(long clusterId, byte[] note) {
    List<Change> copied = new ArrayList<>();
    scan(0, Partitions.COUNT, copied::add);
    setAside.put(clusterId, new Copy(note, copied));
    return "a copy";
  }

  @Override
  public Optional<byte[]> noteOfSetAside(long clusterId) {
    return Optional.ofNullable(setAside.get(clusterId)).map(Copy::note);
  }

  @Override
  public void dropSetAside(long clusterId) {
    setAside.remove(clusterId);
  }

  @Override
  public void noteObjection(boolean stands) {
    hasNotedObjection = stands;
  }

  @Override
  public boolean hasNotedObjection() {
    return hasNotedObjection;
  }

  int keyCount() {
    return contents.size();
  }

  int stepCount() {
    return replaced.size();
  }

  /** Rises with every write, of the store or of the note of what was acknowledged. */
  int writeCount() {
    return stepCount() + acknowledgmentCount;
  }

  /** The note of what was acknowledged is synced, so it is lost only with everything else. */
  void goBack(int steps) {
    if (steps > 0 && steps >= replaced.size()) {
      acknowledgment = null;
    }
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
