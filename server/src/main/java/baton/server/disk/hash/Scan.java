package baton.server.disk.hash;

import baton.engine.state.Change;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Goes through one partition in the order of its tags, which no write changes. So it can stop
 * between steps, and holds little however large the partition is.
 */
final class Scan {
  private static final int KEYS_IN_A_STEP = 4_096;
  private static final int BYTES_IN_A_STEP = 1 << 20;

  private final Segments segments;
  private int nextTag = Slot.FIRST_TAG;

  Scan(Segments segments) {
    this.segments = segments;
  }

  boolean isDone() {
    return nextTag == Slot.END_TAG;
  }

  /** No writer may be at work. The table is null if the partition is empty. */
  List<Change> step(Table table) throws IOException {
    if (table == null) {
      nextTag = Slot.END_TAG;
      return List.of();
    }
    int tagCount = Slot.TAG_COUNT / (table.keyCount() / KEYS_IN_A_STEP + 1);
    int toTag = Math.min(Slot.END_TAG, nextTag + tagCount);
    LongArrayList slots = new LongArrayList();
    table.visitLatest(nextTag, toTag, slots::add);
    List<Change> found = readSome(slots.toLongArray());
    nextTag = found.size() < slots.size() ? Slot.tagIn(slots.getLong(found.size())) : toTag;
    return found;
  }

  /** Stops only between two tags. */
  private List<Change> readSome(long[] slots) throws Damage {
    List<Change> found = new ArrayList<>();
    long foundBytes = 0;
    for (int i = 0; i < slots.length; i++) {
      if (foundBytes >= BYTES_IN_A_STEP && Slot.tagIn(slots[i]) != Slot.tagIn(slots[i - 1])) {
        break;
      }
      if (i % Lookups.MOST_KEYS == 0) {
        Lookups.touchEntries(segments, slots, i, Math.min(slots.length, i + Lookups.MOST_KEYS));
      }
      found.add(segments.entryAt(Slot.addressIn(slots[i])).toChange());
      foundBytes += found.getLast().value().length;
    }
    return found;
  }
}
