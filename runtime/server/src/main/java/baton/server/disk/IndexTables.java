package baton.server.disk;

import static baton.server.disk.BatchedLookup.MAX_KEYS;
import static baton.server.disk.IndexSlot.NO_ADDRESS;

import baton.engine.state.HashedKey;
import baton.server.memory.PageRange;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.ObjIntConsumer;

/**
 * The index: a {@link IndexTable} for each partition that has keys. One thread at a time may change
 * it, while any number read.
 */
final class IndexTables {
  static final int PARTITION_LIMIT = 1 << 16;

  /** Never to be changed. */
  static final BitSet ALL_PARTITIONS = new BitSet();

  static {
    ALL_PARTITIONS.set(0, PARTITION_LIMIT);
  }

  private final IndexTable.Shared shared;
  private final AtomicReferenceArray<IndexTable> tables =
      new AtomicReferenceArray<>(PARTITION_LIMIT);

  private final KeyTags tags;
  private final ThreadLocal<BatchedLookup> forReaders;
  private final BatchedLookup forWriter;
  private final OutdatedRegions outdated;
  private final long[] replacedAddresses = new long[MAX_KEYS];
  private long liveBytes;

  /** For each partition. It has one writer, so it needs no fences. */
  private final AtomicLongArray lastingBytes = new AtomicLongArray(PARTITION_LIMIT);

  IndexTables(IndexTable.Shared shared, OutdatedRegions outdated) {
    this.outdated = outdated;
    this.shared = shared;
    tags = shared.tags();
    forReaders = ThreadLocal.withInitial(() -> new BatchedLookup(shared.segments(), tables));
    forWriter = new BatchedLookup(shared.segments(), tables);
  }

  KeyTags tags() {
    return tags;
  }

  /** Adds an empty table, which ignores whatever the partition had before that address. */
  void create(int partition, long firstAddress) {
    IndexTable.Accounts accounts =
        (replaced, blindLastingBytes) -> {
          replaced.addresses().forEach(outdated::add);
          liveBytes -= replaced.liveBytes();
          addLasting(partition, blindLastingBytes - replaced.lastingBytes());
        };
    tables.set(partition, new IndexTable(shared, accounts, firstAddress));
  }

  /** Gives an empty table its slots. During a rebuild, several threads may do that. */
  void fill(int partition, SortedSlots slots, long theirLiveBytes, long theirLastingBytes)
      throws IOException {
    addLasting(partition, theirLastingBytes);
    tables.get(partition).fill(slots, theirLiveBytes);
    synchronized (this) {
      liveBytes += theirLiveBytes;
      if (slots.size() == 0) {
        erase(partition, partition + 1);
      }
    }
  }

  /** Likewise for the addresses of entries that are not the latest of their keys. */
  synchronized void markOutdated(LongList addresses) {
    addresses.forEach(outdated::add);
  }

  /** The size of the latest entries of all keys, and of those that were replaced blindly. */
  long liveBytes() {
    return liveBytes;
  }

  /** Any thread may ask. */
  long lastingBytes(BitSet partitions) {
    return Math.max(0, partitions.stream().mapToLong(lastingBytes::getOpaque).sum());
  }

  byte[] read(HashedKey key) throws StoreCorrupted {
    long stamp = shared.readLock().acquire();
    try {
      IndexTable table = tables.get(key.partition());
      int tag = tags.of(key);
      return valueOf(key, tag, table == null ? NO_ADDRESS : table.newestWith(tag));
    } finally {
      shared.readLock().release(stamp);
    }
  }

  void readAll(HashedKey[] keys, ObjIntConsumer<byte[]> receiver) throws StoreCorrupted {
    BatchedLookup group = forReaders.get();
    for (int from = 0; from < keys.length; from += MAX_KEYS) {
      long stamp = shared.readLock().acquire();
      try {
        group.clear();
        for (int i = from; i < Math.min(keys.length, from + MAX_KEYS); i++) {
          group.add(keys[i].partition(), tags.of(keys[i]));
        }
        group.findNewest();
        for (int i = 0; i < group.count(); i++) {
          receiver.accept(valueOf(keys[from + i], group.tag(i), group.newest(i)), from + i);
        }
      } finally {
        shared.readLock().release(stamp);
      }
    }
  }

  /**
   * The pages that one step of reading that key needs, or null if there are none. It reads those of
   * the earlier steps.
   */
  PageRange pagesOf(HashedKey key, Paging.Step step) throws StoreCorrupted {
    long stamp = shared.readLock().acquire();
    try {
      IndexTable table = tables.get(key.partition());
      if (table == null) {
        return null;
      }
      int tag = tags.of(key);
      if (step == Paging.Step.INDEX) {
        SlotFile older =
            table.newestRecentWith(tag) == NO_ADDRESS ? table.olderSlotsFor(tag) : null;
        return older == null ? null : older.pagesOf(tag);
      }
      long newest = table.newestWith(tag);
      if (newest == NO_ADDRESS) {
        return null;
      }
      return step == Paging.Step.START_OF_RECORD
          ? shared.segments().firstPagesAt(newest)
          : shared.segments().furtherPagesAt(newest);
    } finally {
      shared.readLock().release(stamp);
    }
  }

  /** Makes each the latest of its key, in order. */
  void putAll(List<StoreEntry> entries) throws IOException {
    for (int from = 0; from < entries.size(); from += MAX_KEYS) {
      BatchedLookup group = groupOf(entries, from);
      long mayBeBlind = 0;
      for (int i = 0; i < group.count(); i++) {
        mayBeBlind |= IndexTable.mayBeBlind(group.tag(i), entries.get(from + i)) ? 1L << i : 0;
      }
      group.findNewest(mayBeBlind);
      boolean isNew = false;
      int replacedCount = 0;
      for (int i = 0; i < group.count(); i++) {
        StoreEntry entry = entries.get(from + i);
        IndexTable table = group.table(i);
        int tag = group.tag(i);
        liveBytes += entry.liveBytes();
        boolean isUnsought = (mayBeBlind & 1L << i) != 0 && table.olderSlots() != null;
        if (isUnsought && table.addBlind(tag, entry)) {
          continue;
        }
        int gainedBytes = entry.change().lastingBytes();
        // The group was looked up before any of it was put, and may have one key twice.
        // A block has no key twice, so what is new for one key of a shared slot is for the next.
        boolean sharesSlot =
            i > 0
                && tag == group.tag(i - 1)
                && table == group.table(i - 1)
                && entry.address() == entries.get(from + i - 1).address();
        isNew = sharesSlot ? isNew : group.newest(i) == NO_ADDRESS && !group.repeatsTag(i);
        if (isNew && !isUnsought) {
          table.addNew(tag, entry);
        } else if (table.put(tag, entry) instanceof LookupResult replaced) {
          liveBytes -= replaced.liveBytes();
          replacedAddresses[replacedCount++] = replaced.address();
          if (replaced.value() != null) {
            gainedBytes -= entry.change().lastingBytesWith(replaced.value().length);
          }
        }
        addLasting(entry.change().partition(), gainedBytes);
      }
      // They have a loop of their own, so that the cache misses overlap.
      for (int i = 0; i < replacedCount; i++) {
        outdated.add(replacedAddresses[i]);
      }
    }
  }

  /** Those that are the latest of their keys. Only for the thread that may change the tables. */
  List<StoreEntry> latestAmong(List<StoreEntry> entries) throws StoreCorrupted {
    List<StoreEntry> unerased = new ArrayList<>(entries.size());
    for (StoreEntry entry : entries) {
      if (!isErased(entry)) {
        unerased.add(entry);
      }
    }
    removeReplacedBlindly(unerased);
    List<StoreEntry> doubtful = new ArrayList<>();
    for (StoreEntry entry : unerased) {
      if (outdated.contains(entry.address())) {
        doubtful.add(entry);
      }
    }
    List<StoreEntry> replaced = new ArrayList<>();
    for (int from = 0; from < doubtful.size(); from += MAX_KEYS) {
      BatchedLookup group = groupOf(doubtful, from);
      group.findNewest();
      for (int i = 0; i < group.count(); i++) {
        StoreEntry entry = doubtful.get(from + i);
        if (group.newest(i) != entry.address() && !group.table(i).isLatest(entry, group.tag(i))) {
          replaced.add(entry);
        }
      }
    }
    List<StoreEntry> latest = new ArrayList<>(unerased.size() - replaced.size());
    int nextReplaced = 0;
    for (StoreEntry entry : unerased) {
      if (nextReplaced < replaced.size() && replaced.get(nextReplaced).equals(entry)) {
        nextReplaced++;
      } else {
        latest.add(entry);
      }
    }
    return latest;
  }

  /**
   * Takes the latest entries of some keys, which are about to lie before the start of the segments,
   * and the copies that were made of those that are still wanted.
   */
  void move(List<StoreEntry> originals, List<StoreEntry> copies) throws IOException {
    for (StoreEntry original : originals) {
      tables.get(original.change().partition()).forget(original);
      liveBytes -= original.liveBytes();
    }
    for (int from = 0; from < copies.size(); from += MAX_KEYS) {
      BatchedLookup group = groupOf(copies, from);
      group.prefetchRecent();
      for (int i = 0; i < group.count(); i++) {
        // The original's slot ends with its record, so there is no need to find it.
        group.table(i).addNew(group.tag(i), copies.get(from + i));
        liveBytes += copies.get(from + i).liveBytes();
      }
    }
  }

  /** Call it after each file that is dropped. */
  void forgetDroppedRecords() throws IOException {
    outdated.forgetBefore(shared.segments().start());
    for (int partition = 0; partition < PARTITION_LIMIT; partition++) {
      if (tables.get(partition) instanceof IndexTable table) {
        table.mergeIfFarBehind();
      }
    }
  }

  void erase(int fromPartition, int toPartition) {
    for (int partition = fromPartition; partition < toPartition; partition++) {
      if (tables.get(partition) instanceof IndexTable table) {
        int erased = partition;
        shared.readLock().excludeReaders(() -> tables.set(erased, null));
        liveBytes -= table.free();
        lastingBytes.setOpaque(partition, 0);
      }
    }
  }

  /** Makes the accounts exact, at the cost of rewriting most tables. */
  void settleAll() throws IOException {
    for (int partition = 0; partition < PARTITION_LIMIT; partition++) {
      if (tables.get(partition) instanceof IndexTable table) {
        table.mergeIfBlind();
      }
    }
  }

  private void removeReplacedBlindly(List<StoreEntry> entries) {
    if (entries.stream().noneMatch(each -> tables.get(each.change().partition()).hasBlindSlots())) {
      return;
    }
    int keptCount = 0;
    for (int from = 0; from < entries.size(); from += MAX_KEYS) {
      BatchedLookup group = groupOf(entries, from);
      group.prefetchRecent();
      for (int i = 0; i < group.count(); i++) {
        if (!group.table(i).isReplacedBlindly(entries.get(from + i), group.tag(i))) {
          entries.set(keptCount++, entries.get(from + i));
        }
      }
    }
    entries.subList(keptCount, entries.size()).clear();
  }

  private byte[] valueOf(HashedKey key, int tag, long newest) throws StoreCorrupted {
    if (newest == NO_ADDRESS) {
      return null;
    }
    LookupResult found = shared.entries().find(newest, key.bytes());
    if (found == null) {
      found = tables.get(key.partition()).find(key.bytes(), tag);
    }
    return found == null ? null : found.value();
  }

  private void addLasting(int partition, long bytes) {
    lastingBytes.setOpaque(partition, lastingBytes.getPlain(partition) + bytes);
  }

  private boolean isErased(StoreEntry entry) {
    IndexTable table = tables.get(entry.change().partition());
    return table == null || entry.address() < table.firstAddress();
  }

  /** Adds a table for each entry that is the first of its partition. */
  private BatchedLookup groupOf(List<StoreEntry> entries, int from) {
    forWriter.clear();
    for (int i = from; i < Math.min(entries.size(), from + MAX_KEYS); i++) {
      StoreEntry entry = entries.get(i);
      int partition = entry.change().partition();
      if (tables.get(partition) == null) {
        create(partition, entry.address());
      }
      forWriter.add(partition, tags.of(entry));
    }
    return forWriter;
  }
}
