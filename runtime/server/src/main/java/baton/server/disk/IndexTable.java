package baton.server.disk;

import static baton.server.disk.IndexSlot.NO_ADDRESS;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The hash index of one partition, which maps each key to the address of its latest entry. Recent
 * writes have slots on the heap, with linear probing, and when those are full they are merged with
 * the older ones into a new {@link SlotFile}.
 *
 * <p>Of all the slots whose record has a key, the one with the highest address is the current one.
 * There can be several, because the keys of a block that have one tag share a slot, which therefore
 * stays when one of them is written again.
 *
 * <p>One thread at a time changes it, while others read under the {@link ReadLock}.
 */
final class IndexTable {
  private static final int MIN_CAPACITY = 32;

  static final long[] NO_SLOTS = {IndexSlot.EMPTY};

  /** A slot must be cleared away before it is so far behind that its address seems to be ahead. */
  private static final long MAX_BYTES_BEHIND = (1L << IndexSlot.ADDRESS_BITS) - Segments.MAX_BYTES;

  private record Match(int place, LookupResult found) {}

  /** What all the tables of a disk use. */
  record Shared(Segments segments, EntryFormat entries, ReadLock readLock, TableSpace space) {}

  private final Shared shared;
  private final long firstAddress;
  private volatile long[] recent;

  /** Null until the first merge. */
  private SlotFile older;

  /** The older places whose keys have recent slots, which the next merge leaves out. */
  private int[] outdated = {};

  private int outdatedCount;
  private int recentCount;
  private int countedSlots;
  private long startAtLastMerge;
  private long liveBytes;

  IndexTable(Shared shared, long firstAddress) {
    this.shared = shared;
    this.firstAddress = firstAddress;
    // Partitions fill evenly, so tables of one size would all grow and merge in the same second.
    recent = new long[MIN_CAPACITY + ThreadLocalRandom.current().nextInt(MIN_CAPACITY)];
    startAtLastMerge = shared.segments().start();
    shared.space().tableAdded();
  }

  /** Whatever the partition had before that address has been erased. */
  long firstAddress() {
    return firstAddress;
  }

  /** Only to bring into the processor's cache. */
  long[] recentSlots() {
    return recent;
  }

  /** Null until the first merge. */
  SlotFile olderSlots() {
    return older;
  }

  /** Likewise, and also null if they are known to lack that tag. */
  SlotFile olderSlotsFor(int tag) {
    return older != null && older.filter().mayHave(tag) ? older : null;
  }

  /**
   * The highest address with that tag, which nearly always has the wanted key, or {@link
   * IndexSlot#NO_ADDRESS} if no key has that tag.
   */
  long newestWith(int tag) throws StoreCorrupted {
    long newest = newestRecentWith(tag);
    return newest != NO_ADDRESS || olderSlotsFor(tag) == null
        ? newest
        : older.newestWith(tag, shared.segments().start());
  }

  /** Likewise among the recent slots. */
  long newestRecentWith(int tag) {
    long start = shared.segments().start();
    long newest = NO_ADDRESS;
    long[] slots = recent;
    long slot;
    for (int at = IndexSlot.homeOf(tag, slots.length);
        (slot = slots[at]) != 0;
        at = after(slots, at)) {
      if (IndexSlot.tagIn(slot) == tag) {
        newest = Math.max(newest, IndexSlot.addressIn(slot, start));
      }
    }
    VarHandle.acquireFence();
    return newest;
  }

  /** The key's latest entry, which may be a deletion, or null. */
  LookupResult find(byte[] key, int tag) throws StoreCorrupted {
    Match match = findRecent(key, tag, Long.MAX_VALUE);
    if (match == null) {
      match = findOlder(key, tag, Long.MAX_VALUE);
    }
    return match == null ? null : match.found();
  }

  /** Reads other records only if the entry still has a slot, which a replaced one seldom has. */
  boolean isLatest(StoreEntry entry, int tag) throws StoreCorrupted {
    return hasSlot(IndexSlot.of(tag, entry.address()))
        && find(entry.change().key(), tag) instanceof LookupResult latest
        && latest.address() == entry.address();
  }

  /** Gives an empty table its slots, which are in order. */
  void fill(LongArrayList slots, long theirLiveBytes) throws IOException {
    liveBytes = theirLiveBytes;
    if (slots.size() < shared.space().slotsWithoutFile() / 2) {
      recent = new long[recent.length + 2 * slots.size()];
      slots.forEach(slot -> insert(recent, slot));
      recentCount = slots.size();
      countAsWithoutFile(recent.length);
      return;
    }
    int nameCount = IndexSlot.countNames(slots.elements(), slots.size());
    try (SlotFileWriter writer = shared.space().newFile(slots.size(), nameCount)) {
      for (int i = 0; i < slots.size(); i++) {
        writer.add(slots.getLong(i));
      }
      replaceAllWith(writer.finish());
    }
  }

  /** Adds an entry without looking for one that it replaces. */
  void addNew(int tag, StoreEntry entry) throws IOException {
    insert(IndexSlot.of(tag, entry.address()));
    liveBytes += entry.liveBytes();
  }

  /** Returns the entry that it replaces, or null. */
  LookupResult put(int tag, StoreEntry entry) throws IOException {
    byte[] key = entry.change().key();
    long slot = IndexSlot.of(tag, entry.address());
    Match inRecent = findRecent(key, tag, entry.address());
    Match replaced = inRecent != null ? inRecent : findOlder(key, tag, entry.address());
    if (replaced == null || replaced.found().isInBlock()) {
      insert(slot);
    } else if (inRecent != null) {
      VarHandle.releaseFence(); // A reader that sees the slot must see what it points to.
      recent[replaced.place()] = slot;
    } else {
      outdated[outdatedCount++] = replaced.place();
      insert(slot);
    }
    liveBytes += entry.liveBytes() - (replaced == null ? 0 : replaced.found().liveBytes());
    return replaced == null ? null : replaced.found();
  }

  /** The entry is about to lie before the start of the segments, which ends its slot. */
  void forget(StoreEntry entry) {
    liveBytes -= entry.liveBytes();
  }

  /** Call it now and then, as the start of the segments moves. */
  void mergeIfFarBehind() throws IOException {
    if (shared.segments().start() - startAtLastMerge > MAX_BYTES_BEHIND / 2) {
      merge();
    }
  }

  /** Ends the table, which no reader may have any more, and returns the bytes that it kept live. */
  long free() {
    if (older != null) {
      older.words().close();
    }
    countAsWithoutFile(0);
    shared.space().tableRemoved();
    return liveBytes;
  }

  private boolean hasSlot(long wanted) throws StoreCorrupted {
    int tag = IndexSlot.tagIn(wanted);
    long[] slots = recent;
    for (int at = IndexSlot.homeOf(tag, slots.length); slots[at] != 0; at = after(slots, at)) {
      if (slots[at] == wanted) {
        return true;
      }
    }
    for (int at = older == null ? 0 : older.placeOf(tag);
        older != null && IndexSlot.tagIn(older.uncheckedSlotAt(at)) == tag;
        at = older.after(at)) {
      if (older.uncheckedSlotAt(at) == wanted) {
        return true;
      }
    }
    return false;
  }

  private Match findRecent(byte[] key, int tag, long before) throws StoreCorrupted {
    Match best = null;
    long[] slots = recent;
    long slot;
    for (int at = IndexSlot.homeOf(tag, slots.length);
        (slot = slots[at]) != 0;
        at = after(slots, at)) {
      if (IndexSlot.tagIn(slot) == tag) {
        best = newerMatch(best, key, before, slot, at);
      }
    }
    return best;
  }

  private Match findOlder(byte[] key, int tag, long before) throws StoreCorrupted {
    if (olderSlotsFor(tag) == null) {
      return null;
    }
    Match best = null;
    long slot;
    for (int at = older.placeOf(tag);
        IndexSlot.tagIn(slot = older.uncheckedSlotAt(at)) == tag;
        at = older.after(at)) {
      best = newerMatch(best, key, before, slot, at);
    }
    return best;
  }

  private Match newerMatch(Match best, byte[] key, long before, long slot, int place)
      throws StoreCorrupted {
    long address = IndexSlot.addressIn(slot, shared.segments().start());
    if (address >= before || address <= (best == null ? NO_ADDRESS : best.found().address())) {
      return best;
    }
    VarHandle.acquireFence();
    LookupResult found = shared.entries().find(address, key);
    return found == null ? best : new Match(place, found);
  }

  private void insert(long slot) throws IOException {
    VarHandle.releaseFence();
    recentCount += insert(recent, slot) ? 1 : 0;
    // The keys that share one recent slot may each have outdated an older one.
    if (Math.max(recentCount, outdatedCount) >= mostRecent()) {
      makeRoom();
    }
  }

  private int mostRecent() {
    return recent.length / 4 * 3;
  }

  private void makeRoom() throws IOException {
    int maxSlots = shared.space().slotsWithoutFile();
    int length =
        Math.min(2 * recent.length, maxSlots - ThreadLocalRandom.current().nextInt(maxSlots / 4));
    if (older != null
        || length < recent.length / 3 * 4
        || !shared.space().hasRoomFor(length - recent.length)) {
      merge();
      return;
    }
    long start = shared.segments().start();
    long[] larger = new long[length];
    recentCount = 0;
    for (long slot : recent) {
      if (slot != IndexSlot.EMPTY
          && IndexSlot.addressIn(slot, start) != NO_ADDRESS
          && insert(larger, slot)) {
        recentCount++;
      }
    }
    recent = larger;
    countAsWithoutFile(length);
  }

  private void countAsWithoutFile(int slotCount) {
    shared.space().countSlotsWithoutFile(slotCount - countedSlots);
    countedSlots = slotCount;
  }

  private void merge() throws IOException {
    replaceAllWith(writeMerged());
  }

  private void replaceAllWith(SlotFile merged) {
    countAsWithoutFile(0);
    SlotFile previous = older;
    long[] emptied = recent;
    shared
        .readLock()
        .excludeReaders(
            () -> {
              older = merged;
              recent = NO_SLOTS;
            });
    if (previous != null) {
      previous.words().close();
    }
    // The array is kept if it can be, since the collector would have to move a new one.
    int maxSlots = shared.space().recentSlotsFor(merged.slotCount());
    if (emptied.length <= maxSlots && emptied.length >= maxSlots / 4 * 3) {
      Arrays.fill(emptied, IndexSlot.EMPTY);
      recent = emptied;
    } else {
      recent = new long[maxSlots - ThreadLocalRandom.current().nextInt(maxSlots / 8)];
    }
    recentCount = 0;
    outdated = outdated.length == mostRecent() ? outdated : new int[mostRecent()];
    outdatedCount = 0;
    startAtLastMerge = shared.segments().start();
  }

  private SlotFile writeMerged() throws IOException {
    long start = shared.segments().start();
    long[] added = sortedByTag(recent, recentCount);
    int maxSlots = added.length + (older == null ? 0 : older.slotCount() - outdatedCount);
    int maxNames =
        IndexSlot.countNames(added, added.length) + (older == null ? 0 : older.filter().tagCount());
    try (SlotFileWriter writer = shared.space().newFile(maxSlots, maxNames)) {
      Merger merger = new Merger(added, start, writer);
      if (older != null) {
        BitSet skipped = new BitSet(older.homeCount());
        Arrays.stream(outdated, 0, outdatedCount).forEach(skipped::set);
        older.visitAll(skipped, merger);
      }
      merger.addBefore(Long.MAX_VALUE);
      return writer.finish();
    }
  }

  /** Joins the older slots that it visits with the recent ones, and drops those that have ended. */
  private static final class Merger implements SlotFile.Visitor {
    private final long[] added;
    private final long start;
    private final SlotFileWriter writer;
    private int next;

    Merger(long[] added, long start, SlotFileWriter writer) {
      this.added = added;
      this.start = start;
      this.writer = writer;
    }

    @Override
    public void visit(long slot) throws IOException {
      addBefore(slot);
      addUnlessEnded(slot);
    }

    void addBefore(long slot) throws IOException {
      while (next < added.length && added[next] <= slot) {
        addUnlessEnded(added[next++]);
      }
    }

    private void addUnlessEnded(long slot) throws IOException {
      if (IndexSlot.addressIn(slot, start) != NO_ADDRESS) {
        writer.add(slot);
      }
    }
  }

  /** An insertion sort, since linear probing leaves nearly every slot close to its place. */
  private static long[] sortedByTag(long[] slots, int count) {
    long[] sorted = new long[count];
    int sortedCount = 0;
    for (int at = 0; at < slots.length; at++) {
      if (slots[at] != IndexSlot.EMPTY
          && IndexSlot.homeOf(IndexSlot.tagIn(slots[at]), slots.length) <= at) {
        insertInOrder(sorted, sortedCount++, slots[at]);
      }
    }
    for (int at = 0; slots[at] != IndexSlot.EMPTY; at++) {
      if (IndexSlot.homeOf(IndexSlot.tagIn(slots[at]), slots.length)
          > at) { // It wrapped around the end.
        insertInOrder(sorted, sortedCount++, slots[at]);
      }
    }
    return sorted;
  }

  private static void insertInOrder(long[] sorted, int count, long slot) {
    int at = count;
    for (; at > 0 && sorted[at - 1] > slot; at--) {
      sorted[at] = sorted[at - 1];
    }
    sorted[at] = slot;
  }

  /** Returns false if another key of its block has put it there already. */
  private static boolean insert(long[] slots, long slot) {
    int at = IndexSlot.homeOf(IndexSlot.tagIn(slot), slots.length);
    for (; slots[at] != IndexSlot.EMPTY; at = after(slots, at)) {
      if (slots[at] == slot) {
        return false;
      }
    }
    slots[at] = slot;
    return true;
  }

  private static int after(long[] slots, int at) {
    return at + 1 == slots.length ? 0 : at + 1;
  }
}
