package baton.server.feed;

import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.state.Change;
import baton.engine.state.Partitions;
import baton.engine.state.StateKey;
import baton.server.archive.RetainedSnapshots;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Finds one page of a class's keys in the log. Keys are ordered by partition and then by
 * themselves, so a cursor means the same at every snapshot and on every worker.
 */
public final class KeyPages {
  /** A page of a class with few entities ends after about this much, however few it has found. */
  private static final long PAGE_READ_BYTES = 256 << 20;

  private static final long MAX_HELD_CHARS = 8 << 20;

  /** A place in the order. As a cursor, it is the first place that has not been listed. */
  public record Cursor(int partition, String key) implements Comparable<Cursor> {
    public static final Cursor FIRST = new Cursor(0, "");

    /** Empty if it is not what {@link #text} gives. */
    public static Optional<Cursor> parse(String text) {
      try {
        ByteReader in = new ByteReader(Base64.getUrlDecoder().decode(text));
        long partition = in.readSigned();
        return Optional.of(new Cursor((int) partition, in.readString()))
            .filter(_ -> partition >= 0 && partition < Partitions.COUNT && !in.hasMore());
      } catch (IllegalArgumentException | MalformedBytes wrong) {
        return Optional.empty();
      }
    }

    public String text() {
      byte[] bytes = new ByteWriter().writeSigned(partition).writeString(key).toByteArray();
      return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    @Override
    public int compareTo(Cursor other) {
      return partition != other.partition ? partition - other.partition : key.compareTo(other.key);
    }
  }

  /** A page may be short, or empty, and still have a next. The last has none. */
  public record Page(List<String> keys, Optional<Cursor> next) {}

  private final RetainedSnapshots snapshots;
  private final String className;
  private final Cursor from;
  private final int limit;

  /** Whether each key exists. A deleted one keeps its place, since the end can only come nearer. */
  private final TreeMap<Cursor, Boolean> held = new TreeMap<>();

  private long heldChars;
  private Cursor end;

  private KeyPages(RetainedSnapshots snapshots, String className, Cursor from, int limit) {
    this.snapshots = snapshots;
    this.className = className;
    this.from = from;
    this.limit = limit;
  }

  public static Page read(RetainedSnapshots snapshots, String className, Cursor from, int limit) {
    return new KeyPages(snapshots, className, from, limit).read();
  }

  private Page read() {
    end = new Cursor(affordableEndPartition(), "");
    snapshots.forEachIndex(
        index -> {
          for (SnapshotPart part : index.parts()) {
            int first = part.partitions().nextSetBit(from.partition);
            if (first >= 0 && new Cursor(first, "").compareTo(end) < 0) {
              snapshots.changes(index, part).forEach(this::take);
            }
          }
        });
    return new Page(
        held.entrySet().stream()
            .filter(Map.Entry::getValue)
            .map(entry -> entry.getKey().key)
            .toList(),
        end.partition == Partitions.COUNT ? Optional.empty() : Optional.of(end));
  }

  /**
   * The parts that hold the first partition must be read anyway, so only the others are counted.
   */
  private int affordableEndPartition() {
    long[] addedBytes = new long[Partitions.COUNT];
    snapshots.forEachIndex(
        index -> {
          for (SnapshotPart part : index.parts()) {
            int first = part.partitions().nextSetBit(from.partition);
            if (first >= 0) {
              addedBytes[first] += part.plainBytes();
            }
          }
        });
    long leftBytes = Math.max(PAGE_READ_BYTES, addedBytes[from.partition]);
    int partition = from.partition + 1;
    while (partition < Partitions.COUNT && addedBytes[partition] <= leftBytes) {
      leftBytes -= addedBytes[partition++];
    }
    return partition;
  }

  private void take(Change change) {
    if (change.isRequest()
        || change.partition() < from.partition
        || change.partition() > end.partition) {
      return;
    }
    StateKey name = StateKey.decode(change.key());
    Cursor place = new Cursor(change.partition(), name.key());
    if (!name.typeName().equals(className)
        || place.compareTo(from) < 0
        || place.compareTo(end) >= 0) {
      return;
    }
    if (held.put(place, !change.isDeletion()) == null) {
      heldChars += place.key.length();
    }
    while (held.size() > limit || (heldChars > MAX_HELD_CHARS && held.size() > 1)) {
      end = held.pollLastEntry().getKey();
      heldChars -= end.key.length();
    }
  }
}
