package baton.server.feed;

import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.state.Change;
import baton.engine.state.Partitions;
import baton.engine.state.StateKey;
import baton.server.archive.LogHead;
import baton.server.archive.LogReader;
import baton.server.archive.LogTrimmed;
import baton.server.archive.RetainedSnapshots;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Finds one page of a class's keys in the log. Keys are ordered by partition and then by
 * themselves, so a cursor means the same at every snapshot and on every worker.
 */
public final class KeyPages {
  /** A page of a class with few entities ends after about this much, however few it has found. */
  private static final long PAGE_READ_BYTES = 256 << 20;

  /** In characters of keys and bytes of states. */
  private static final long MAX_HELD_SIZE = 8 << 20;

  private static final int MAX_HELD_STATES = 100_000;
  private static final byte[] NO_STATE = {};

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

  private final boolean keepsStates;

  /**
   * Each key's stored form, or none of it unless states are kept. A deleted key has null, and keeps
   * its place, since the end can only come nearer.
   */
  private final TreeMap<Cursor, byte[]> held = new TreeMap<>();

  private long heldSize;
  private Cursor end;

  private KeyPages(
      RetainedSnapshots snapshots, String className, Cursor from, int limit, boolean keepsStates) {
    this.snapshots = snapshots;
    this.className = className;
    this.from = from;
    this.limit = limit;
    this.keepsStates = keepsStates;
  }

  public static Page read(RetainedSnapshots snapshots, String className, Cursor from, int limit) {
    List<String> keys = new ArrayList<>();
    Optional<Cursor> next =
        new KeyPages(snapshots, className, from, limit, false).read((key, _) -> keys.add(key));
    return new Page(keys, next);
  }

  /**
   * Visits the key and the stored form of every entity of the class. It holds one page of them. If
   * the log is trimmed meanwhile, the later pages are of a later snapshot.
   */
  public static void forEachEntity(
      LogReader log, LogHead first, String className, BiConsumer<String, byte[]> visitor) {
    RetainedSnapshots snapshots = new RetainedSnapshots(log, first.snapshot());
    for (Optional<Cursor> next = Optional.of(Cursor.FIRST); next.isPresent(); ) {
      try {
        next = new KeyPages(snapshots, className, next.get(), MAX_HELD_STATES, true).read(visitor);
      } catch (LogTrimmed trimmed) {
        LogHead later =
            log.awaitSnapshot()
                .filter(head -> head.code().equals(first.code()))
                .orElseThrow(() -> trimmed);
        snapshots = new RetainedSnapshots(log, later.snapshot());
        next = new KeyPages(snapshots, className, next.get(), MAX_HELD_STATES, true).read(visitor);
      }
    }
  }

  /** Returns where the next page begins. */
  private Optional<Cursor> read(BiConsumer<String, byte[]> visitor) {
    end = new Cursor(affordableEndPartition(), "");
    snapshots.forEachChunk(
        part -> {
          int first = part.partitions().nextSetBit(from.partition);
          return first >= 0 && new Cursor(first, "").compareTo(end) < 0;
        },
        changes -> changes.forEach(this::take));
    held.forEach(
        (place, state) -> {
          if (state != null) {
            visitor.accept(place.key, state);
          }
        });
    return end.partition == Partitions.COUNT ? Optional.empty() : Optional.of(end);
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
    byte[] state = change.isDeletion() ? null : keepsStates ? change.value() : NO_STATE;
    heldSize += (held.containsKey(place) ? 0 : place.key.length()) + sizeOf(state);
    heldSize -= sizeOf(held.put(place, state));
    while (held.size() > limit || (heldSize > MAX_HELD_SIZE && held.size() > 1)) {
      Map.Entry<Cursor, byte[]> last = held.pollLastEntry();
      end = last.getKey();
      heldSize -= end.key.length() + sizeOf(last.getValue());
    }
  }

  private static int sizeOf(byte[] state) {
    return state == null ? 0 : state.length;
  }
}
