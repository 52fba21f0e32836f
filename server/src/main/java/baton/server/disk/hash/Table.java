package baton.server.disk.hash;

import baton.steps.bytes.ByteReader;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Where the latest entry of each key of one partition lies. Recent writes have slots on the heap,
 * and when those are full they are merged with the older ones into a new {@link SlotFile}.
 *
 * <p>One thread at a time changes it. Readers take no lock. What they find stands only if there
 * were no {@link Upheavals} meanwhile, and they may get an {@link IllegalStateException} instead.
 */
final class Table {
  private static final int LEAST_CAPACITY = 32;

  /** How far most searches go, which may be into the next line of the cache. */
  private static final int USUAL_STEPS = 3;

  private static final int PLACES_IN_A_COPY = 1_024;

  interface SlotVisitor {
    void visit(long slot) throws IOException;
  }

  private record Match(long slot, Entry entry) {}

  private final Segments segments;
  private final Upheavals upheavals;
  private final TableSpace space;

  /** Secret, so that neither a client nor the order of a scan can crowd the keys together. */
  private final long seed = ThreadLocalRandom.current().nextLong();

  private volatile long[] recent;
  private volatile SlotFile older = SlotFile.NONE;

  /** The older slots whose keys have recent ones. Readers do without, by looking there first. */
  private LongArrayList outdated = new LongArrayList();

  private int recentCount;
  private int keyCount;
  private long entryBytes;

  Table(Segments segments, Upheavals upheavals, TableSpace space) {
    this.segments = segments;
    this.upheavals = upheavals;
    this.space = space;
    // Partitions fill evenly, so tables of one size would all grow and merge in the same second.
    recent = new long[LEAST_CAPACITY + ThreadLocalRandom.current().nextInt(LEAST_CAPACITY)];
    space.tableAdded();
  }

  int keyCount() {
    return keyCount;
  }

  int tagOf(byte[] key) {
    long hash = seed + key.length;
    ByteReader in = new ByteReader(key);
    while (in.remaining() >= Long.BYTES) {
      hash = HashCommon.murmurHash3(hash ^ in.readLong());
    }
    long tail = 0;
    while (in.hasMore()) {
      tail = tail << Byte.SIZE | in.readByte();
    }
    int tag = Slot.tagIn(HashCommon.murmurHash3(hash ^ tail));
    return tag == 0 ? 1 : tag;
  }

  /** Brings the first places for that tag into the processor's cache. */
  long touch(int tag) {
    long[] slots = recent;
    SlotFile file = older;
    int home = RecentSlots.homeOf(slots, tag);
    int homeInFile = file.homeOf(tag);
    return slots[home]
        + slots[Math.min(home + USUAL_STEPS, slots.length - 1)]
        + file.touch(homeInFile)
        + file.touch(Math.min(homeInFile + USUAL_STEPS, file.homeCount() - 1));
  }

  /**
   * The first slot with that tag. It is the latest of its key, which is nearly always the one that
   * is wanted. If it is {@link Slot#EMPTY}, no key has that tag.
   */
  long firstWith(int tag) throws Damage {
    long slot = RecentSlots.firstWith(recent, tag);
    if (slot != Slot.EMPTY) {
      return slot;
    }
    SlotFile file = older;
    slot = file.slotAt(file.placeOf(tag));
    return Slot.tagIn(slot) == tag ? slot : Slot.EMPTY;
  }

  /** Returns null if there is no such key. {@code firstSlot} is from {@link #firstWith}. */
  Entry entryOf(byte[] key, long firstSlot) throws Damage {
    Match match = match(key, firstSlot);
    if (match == null) {
      match = find(key, Slot.tagIn(firstSlot));
    }
    return match == null ? null : match.entry();
  }

  /** Returns by how many bytes the partition has grown. */
  int put(byte[] key, int tag, long address, int sizeBytes) throws IOException {
    if (recentCount >= mostRecentIn(recent.length)) {
      makeRoom();
    }
    Match replaced = findRecent(key, tag);
    VarHandle.releaseFence(); // A reader that sees the slot must see what it points to.
    RecentSlots.replace(
        recent, replaced == null ? Slot.EMPTY : replaced.slot(), Slot.of(tag, address));
    if (replaced == null) {
      recentCount++;
      replaced = findOlder(key, tag);
      if (replaced == null) {
        keyCount++;
      } else {
        outdated.add(replaced.slot());
      }
    }
    int growthBytes = replaced == null ? sizeBytes : sizeBytes - replaced.entry().sizeBytes();
    entryBytes += growthBytes;
    return growthBytes;
  }

  boolean isLatest(byte[] key, long address) throws Damage {
    int tag = tagOf(key);
    long slot = Slot.of(tag, address);
    return firstWith(tag) == slot || (find(key, tag) instanceof Match it && it.slot() == slot);
  }

  /** In order, and only for the thread that may change the table. */
  void visitLatest(int fromTag, int toTag, SlotVisitor visitor) throws IOException {
    long[] added = RecentSlots.sortedBetween(recent, fromTag, toTag);
    long[] gone = outdated.longStream().filter(it -> Slot.isBetween(it, fromTag, toTag)).toArray();
    Arrays.sort(gone);
    int nextAdded = 0;
    int nextGone = 0;
    SlotFile file = older;
    long[] copied = new long[PLACES_IN_A_COPY];
    int endPlace = toTag == Slot.END_TAG ? file.placeCount() : file.placeOf(toTag);
    for (int place = file.placeOf(fromTag); place < endPlace; place += copied.length) {
      for (int i = 0, count = file.copy(place, endPlace, copied); i < count; i++) {
        while (nextAdded < added.length && added[nextAdded] < copied[i]) {
          visitor.visit(added[nextAdded++]);
        }
        if (nextGone < gone.length && gone[nextGone] == copied[i]) {
          nextGone++;
        } else {
          visitor.visit(copied[i]);
        }
      }
    }
    while (nextAdded < added.length) {
      visitor.visit(added[nextAdded++]);
    }
  }

  /** Ends the table, and returns the bytes of the entries that it held. */
  long free() {
    older.free();
    space.tableRemoved();
    return entryBytes;
  }

  private Match find(byte[] key, int tag) throws Damage {
    return findRecent(key, tag) instanceof Match match ? match : findOlder(key, tag);
  }

  private Match findRecent(byte[] key, int tag) throws Damage {
    long[] slots = recent;
    long slot;
    for (int at = RecentSlots.homeOf(slots, tag);
        (slot = slots[at]) != Slot.EMPTY;
        at = RecentSlots.after(slots, at)) {
      if (Slot.tagIn(slot) == tag && match(key, slot) instanceof Match match) {
        return match;
      }
    }
    return null;
  }

  /** It may pass another key's outdated slot, whose entry is gone. */
  private Match findOlder(byte[] key, int tag) throws Damage {
    SlotFile file = older;
    long slot;
    for (int at = file.placeOf(tag); Slot.tagIn(slot = file.slotAt(at)) == tag; at++) {
      if (file.wholeAddressIn(slot) >= segments.start() && match(key, slot) instanceof Match it) {
        return it;
      }
    }
    return null;
  }

  private Match match(byte[] key, long slot) throws Damage {
    VarHandle.acquireFence();
    Entry entry = segments.entryAt(Slot.addressIn(slot));
    return entry.hasKey(key) ? new Match(slot, entry) : null;
  }

  private void makeRoom() throws IOException {
    int mostSlots = space.recentSlotsFor(keyCount);
    int capacity = recent.length;
    if (older == SlotFile.NONE && 2 * capacity <= mostSlots) {
      recent = RecentSlots.doubled(recent);
      return;
    }
    SlotFile previous = older;
    try (SlotFileWriter writer = space.newFile(keyCount)) {
      visitLatest(Slot.FIRST_TAG, Slot.END_TAG, writer::add);
      older = writer.finish(segments.start());
    }
    upheavals.announce();
    previous.free();
    boolean suits = capacity <= mostSlots && capacity >= mostSlots / 4 * 3;
    forgetRecent(suits ? capacity : mostSlots - ThreadLocalRandom.current().nextInt(mostSlots / 8));
  }

  /** Keeps the arrays if it can, since the collector would have to move new ones. */
  private void forgetRecent(int capacity) {
    if (capacity == recent.length) {
      Arrays.fill(recent, Slot.EMPTY);
    } else {
      recent = new long[capacity];
    }
    if (outdated.elements().length == mostRecentIn(capacity)) {
      outdated.clear();
    } else {
      outdated = new LongArrayList(mostRecentIn(capacity));
    }
    recentCount = 0;
  }

  private static int mostRecentIn(int capacity) {
    return capacity / 4 * 3;
  }
}
