package baton.server.disk;

import static baton.server.disk.IndexSlot.NO_ADDRESS;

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
 * <p>To find what a write replaces among the older slots would take two reads from the disk, of the
 * slot and of its record. So a small entry is added <em>blind</em>, and the next merge finds that
 * out by the fingerprints in the {@link SummaryFile}. Until then the replaced entry still counts as
 * live. Slots with no summary are in the {@link TagFilter}, and are replaced at once.
 *
 * <p>One thread at a time changes it, while others read under the {@link ReadLock}.
 */
final class IndexTable {
  private static final int MIN_CAPACITY = 32;
  private static final int SHARED = -1;

  static final long[] NO_SLOTS = {IndexSlot.EMPTY};

  /** A slot must be cleared away before it is so far behind that its address seems to be ahead. */
  private static final long MAX_BYTES_BEHIND = (1L << IndexSlot.ADDRESS_BITS) - Segments.MAX_BYTES;

  private record Match(int place, LookupResult found) {}

  /** What all the tables of a disk use. */
  record Shared(
      Segments segments, EntryFormat entries, ReadLock readLock, TableSpace space, KeyTags tags) {}

  /** Is told at each merge what blind writes have replaced. */
  interface Accounts {
    /** Those writes' own lasting bytes have not been counted yet. */
    void settle(SlotMerge.Replaced replaced, long blindLastingBytes);
  }

  private final Shared shared;
  private final Accounts accounts;
  private final long firstAddress;
  private volatile long[] recent;

  /** Null until the first merge. */
  private SlotFile older;

  /** Null until the first merge. */
  private RecentSummaries summaries;

  private long blindLastingBytes;

  /** The older places whose keys have recent slots, which the next merge leaves out. */
  private int[] outdated = {};

  private int outdatedCount;
  private int recentCount;
  private int countedSlots;
  private long startAtLastMerge;
  private long liveBytes;

  IndexTable(Shared shared, Accounts accounts, long firstAddress) {
    this.shared = shared;
    this.accounts = accounts;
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

  /** Whether a blind slot may have replaced some entry. */
  boolean hasBlindSlots() {
    return summaries != null && summaries.hasBlindSlots();
  }

  /** Whether one has replaced that entry. It reads nothing from the disk. */
  boolean isReplacedBlindly(StoreEntry entry, int tag) {
    if (!hasBlindSlots() || newestRecentWith(tag) <= entry.address()) {
      return false;
    }
    int place = summaries.blindPlaceOf(tag, shared.tags().fingerprintOf(entry.change()));
    return place != RecentSummaries.NO_PLACE
        && IndexSlot.addressIn(recent[place], shared.segments().start()) > entry.address();
  }

  /** Gives an empty table its slots. */
  void fill(SortedSlots all, long theirLiveBytes) throws IOException {
    liveBytes = theirLiveBytes;
    if (all.size() < shared.space().slotsWithoutFile() / 2) {
      recent = new long[recent.length + 2 * all.size()];
      all.slots().forEach(slot -> insert(recent, slot));
      recentCount = all.size();
      countAsWithoutFile(recent.length);
      return;
    }
    try (SlotFileWriter writer = shared.space().newFile(all.size(), all.countWithoutSummary())) {
      for (int i = 0; i < all.size(); i++) {
        writer.add(all.slots().getLong(i), all.fingerprints().getLong(i), all.sizes().getInt(i));
      }
      replaceAllWith(writer.finish());
    }
  }

  /** Adds an entry that is known to replace none. */
  void addNew(int tag, StoreEntry entry) throws IOException {
    insert(tag, entry, /* isBlind= */ false);
    liveBytes += entry.liveBytes();
  }

  /** Whether that entry is of a kind that {@link #addBlind} takes. */
  static boolean mayBeBlind(int tag, StoreEntry entry) {
    return !IndexSlot.isOfAName(tag)
        && !entry.change().isDeletion()
        && EntrySizes.of(entry) != EntrySizes.NONE;
  }

  /**
   * For a table with older slots. Returns false, and does nothing, unless all that the entry could
   * replace is one of those with a summary.
   */
  boolean addBlind(int tag, StoreEntry entry) throws IOException {
    if (hasEverHadRecent(tag) || older.filter().mayHaveWithoutSummary(tag)) {
      return false;
    }
    blindLastingBytes += entry.change().lastingBytes();
    liveBytes += entry.liveBytes();
    insert(tag, entry, /* isBlind= */ true);
    return true;
  }

  /** Returns the entry that it replaces, or null. */
  LookupResult put(int tag, StoreEntry entry) throws IOException {
    byte[] key = entry.change().key();
    Match inRecent = findRecent(key, tag, entry.address());
    Match replaced = inRecent != null ? inRecent : findOlder(key, tag, entry.address());
    if (replaced == null || replaced.found().isInBlock()) {
      insert(tag, entry, /* isBlind= */ false);
    } else if (inRecent != null) {
      VarHandle.releaseFence(); // A reader that sees the slot must see what it points to.
      recent[replaced.place()] = IndexSlot.of(tag, entry.address());
      summarise(replaced.place(), tag, entry);
    } else {
      outdated[outdatedCount++] = replaced.place();
      insert(tag, entry, /* isBlind= */ false);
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

  /** Makes the accounts exact. */
  void mergeIfBlind() throws IOException {
    if (hasBlindSlots()) {
      merge();
    }
  }

  /** Ends the table, which no reader may have any more, and returns the bytes that it kept live. */
  long free() {
    if (older != null) {
      older.close();
    }
    countAsWithoutFile(0);
    shared.space().tableRemoved();
    return liveBytes;
  }

  /**
   * Since the last merge. Even a slot that has ended shows that the older entry of its key has been
   * accounted for, which must not happen twice.
   */
  private boolean hasEverHadRecent(int tag) {
    long[] slots = recent;
    for (int at = IndexSlot.homeOf(tag, slots.length); slots[at] != 0; at = after(slots, at)) {
      if (IndexSlot.tagIn(slots[at]) == tag) {
        return true;
      }
    }
    return false;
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

  private void insert(int tag, StoreEntry entry, boolean isBlind) throws IOException {
    VarHandle.releaseFence();
    int place = insert(recent, IndexSlot.of(tag, entry.address()));
    if (place != SHARED) {
      recentCount++;
      summarise(place, tag, entry);
    }
    if (isBlind) {
      summaries.markBlind(place);
    }
    // The keys that share one recent slot may each have outdated an older one.
    if (Math.max(recentCount, outdatedCount) >= mostRecent()) {
      makeRoom();
    }
  }

  private void summarise(int place, int tag, StoreEntry entry) {
    if (summaries == null) {
      return;
    } else if (IndexSlot.isOfAName(tag)) {
      summaries.set(place, 0, EntrySizes.NONE);
    } else {
      summaries.set(place, shared.tags().fingerprintOf(entry.change()), EntrySizes.of(entry));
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
          && insert(larger, slot) != SHARED) {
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
    long[] added = sortedByTag(recent, recentCount);
    int maxSlots = added.length + (older == null ? 0 : older.slotCount() - outdatedCount);
    int maxWithoutSummary =
        older == null ? added.length : older.filter().tagCount() + summaries.countWithoutSummary();
    BitSet skipped = new BitSet();
    Arrays.stream(outdated, 0, outdatedCount).forEach(skipped::set);
    try (SlotFileWriter writer = shared.space().newFile(maxSlots, maxWithoutSummary)) {
      SlotMerge.Replaced replaced =
          new SlotMerge(added, summaries, shared.segments().start(), writer).run(older, skipped);
      replaceAllWith(writer.finish());
      liveBytes -= replaced.liveBytes();
      accounts.settle(replaced, blindLastingBytes);
      blindLastingBytes = 0;
    }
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
      previous.close();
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
    summaries = summaries == null ? new RecentSummaries(recent) : summaries.renewedFor(recent);
    outdated = outdated.length == mostRecent() ? outdated : new int[mostRecent()];
    outdatedCount = 0;
    startAtLastMerge = shared.segments().start();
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

  /** Returns its place, or {@link #SHARED} if another key of its block has put it there. */
  private static int insert(long[] slots, long slot) {
    int at = IndexSlot.homeOf(IndexSlot.tagIn(slot), slots.length);
    for (; slots[at] != IndexSlot.EMPTY; at = after(slots, at)) {
      if (slots[at] == slot) {
        return SHARED;
      }
    }
    slots[at] = slot;
    return at;
  }

  static int after(long[] slots, int at) {
    return at + 1 == slots.length ? 0 : at + 1;
  }
}
