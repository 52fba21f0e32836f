package baton.server.disk;

import static baton.server.disk.Slot.NO_ADDRESS;

import baton.engine.state.HashedKey;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The index: a {@link Table} for each partition that has keys. Finding a key misses the processor's
 * cache in its table and then in its record, so keys go in groups, through short loops that let the
 * misses overlap. One thread at a time may change it, while any number read.
 */
final class Tables {
  static final int PARTITION_LIMIT = 1 << 16;

  /** Many more would push the first ones' pages out of the translation buffer again. */
  private static final int KEYS_IN_A_GROUP = 64;

  /** Far longer than memory takes, even with the requests for pages, and shorter than a disk. */
  private static final int DISK_NANOS_FOR_A_KEY = 5_000;

  private final Table.Shared shared;
  private final AtomicReferenceArray<Table> tables = new AtomicReferenceArray<>(PARTITION_LIMIT);

  /** The tables are built anew at each start, so it need not be kept. */
  private final long seed = new SecureRandom().nextLong();

  private final Prefetcher forReaders = new Prefetcher();
  private final Prefetcher forWriter = new Prefetcher();
  private long liveBytes;

  Tables(Table.Shared shared) {
    this.shared = shared;
  }

  long seed() {
    return seed;
  }

  /** The size of the latest entries of all keys. */
  long liveBytes() {
    return liveBytes;
  }

  byte[] read(HashedKey key) throws Damage {
    long stamp = shared.readLock().acquire();
    try {
      Table table = tables.get(key.partition());
      return valueOf(key, table == null ? NO_ADDRESS : table.newestWith(Slot.tagOf(key.hash())));
    } finally {
      shared.readLock().release(stamp);
    }
  }

  byte[][] readAll(HashedKey[] keys) throws Damage {
    byte[][] values = new byte[keys.length][];
    for (int from = 0; from < keys.length; from += KEYS_IN_A_GROUP) {
      Group group = new Group(Math.min(KEYS_IN_A_GROUP, keys.length - from));
      long stamp = shared.readLock().acquire();
      try {
        for (int i = 0; i < group.size(); i++) {
          group.set(i, tables.get(keys[from + i].partition()), keys[from + i].hash());
        }
        forReaders.findNewest(group, true);
        for (int i = 0; i < group.size(); i++) {
          values[from + i] = valueOf(keys[from + i], group.newest[i]);
        }
      } finally {
        shared.readLock().release(stamp);
      }
    }
    return values;
  }

  /** Makes each the latest of its key, in order. */
  void putAll(List<Entry> entries) throws IOException {
    for (int from = 0; from < entries.size(); from += KEYS_IN_A_GROUP) {
      Group group = groupOf(entries, from, true);
      forWriter.findNewest(group, true);
      long tagsSoFar = 0;
      for (int i = 0; i < group.size(); i++) {
        Entry entry = entries.get(from + i);
        Table table = group.tables[i];
        int tag = group.tags[i];
        // The group was looked up before any of it was put, and may have one key twice.
        boolean mayRepeat = (tagsSoFar >>> tag & 1) != 0;
        tagsSoFar |= 1L << tag;
        liveBytes += entry.liveBytes();
        if (group.newest[i] == NO_ADDRESS && !(mayRepeat && table.newestWith(tag) != NO_ADDRESS)) {
          table.addNew(tag, entry);
        } else if (table.put(tag, entry) instanceof Entry replaced) {
          liveBytes -= replaced.liveBytes();
        }
      }
    }
  }

  /** Those that are the latest of their keys. Only for the thread that may change the tables. */
  List<Entry> latestAmong(List<Entry> entries) throws Damage {
    List<Entry> latest = new ArrayList<>();
    for (int from = 0; from < entries.size(); from += KEYS_IN_A_GROUP) {
      Group group = groupOf(entries, from, false);
      forWriter.findNewest(group, false);
      for (int i = 0; i < group.size(); i++) {
        Entry entry = entries.get(from + i);
        if (group.newest[i] == entry.address()
            || (group.newest[i] > entry.address() && isLatest(entry, group, i))) {
          latest.add(entry);
        }
      }
    }
    return latest;
  }

  /**
   * Takes the latest entries of some keys, which are about to lie before the start of the segments,
   * and the copies that were made of those that are still wanted.
   */
  void move(List<Entry> originals, List<Entry> copies) throws IOException {
    for (Entry original : originals) {
      tables.get(original.change().partition()).forget(original);
      liveBytes -= original.liveBytes();
    }
    for (int from = 0; from < copies.size(); from += KEYS_IN_A_GROUP) {
      Group group = groupOf(copies, from, false);
      forWriter.prefetchSlots(group);
      for (int i = 0; i < group.size(); i++) {
        // The original's slot ends with its record, so there is no need to find it.
        group.tables[i].addNew(group.tags[i], copies.get(from + i));
        liveBytes += copies.get(from + i).liveBytes();
      }
    }
  }

  /** Call it after each file that is dropped. */
  void clearEndedSlots() throws IOException {
    for (int partition = 0; partition < PARTITION_LIMIT; partition++) {
      if (tables.get(partition) instanceof Table table) {
        table.mergeIfFarBehind();
      }
    }
  }

  void erase(int fromPartition, int toPartition) {
    for (int partition = fromPartition; partition < toPartition; partition++) {
      if (tables.get(partition) instanceof Table table) {
        int erased = partition;
        shared.readLock().excludeReaders(() -> tables.set(erased, null));
        liveBytes -= table.free();
      }
    }
  }

  private byte[] valueOf(HashedKey key, long newest) throws Damage {
    if (newest == NO_ADDRESS) {
      return null;
    }
    Entry entry = shared.entries().find(newest, key.bytes());
    if (entry == null) {
      entry = tables.get(key.partition()).find(key.bytes(), Slot.tagOf(key.hash()));
    }
    return entry == null ? null : entry.change().value();
  }

  private static boolean isLatest(Entry entry, Group group, int i) throws Damage {
    Entry found = group.tables[i].find(entry.change().key(), group.tags[i]);
    return found != null && found.address() == entry.address();
  }

  private Group groupOf(List<Entry> entries, int from, boolean addsTables) {
    Group group = new Group(Math.min(KEYS_IN_A_GROUP, entries.size() - from));
    for (int i = 0; i < group.size(); i++) {
      Entry entry = entries.get(from + i);
      int partition = entry.change().partition();
      if (addsTables && tables.get(partition) == null) {
        tables.set(partition, new Table(shared));
      }
      group.set(i, tables.get(partition), entry.change().keyHash(seed));
    }
    return group;
  }

  /** A few keys. A table is null where the partition is empty. */
  private static final class Group {
    final Table[] tables;
    final int[] tags;
    final long[] newest;

    Group(int size) {
      tables = new Table[size];
      tags = new int[size];
      newest = new long[size];
    }

    int size() {
      return tags.length;
    }

    void set(int i, Table table, long hash) {
      tables[i] = table;
      tags[i] = Slot.tagOf(hash);
    }
  }

  /**
   * Brings a group's slots and records close. After a group that was slow enough to have waited for
   * the disk, it first asks the system for all the next one's pages, so that the disk reads them at
   * once and not one fault after another.
   */
  private final class Prefetcher {
    private boolean expectsDisk;

    /** Keeps the compiler from dropping the reads. */
    @SuppressWarnings("unused")
    private long prefetched;

    void findNewest(Group group, boolean wantsRecords) throws Damage {
      long startNanos = System.nanoTime();
      prefetchSlots(group);
      for (int i = 0; i < group.size(); i++) {
        Table table = group.tables[i];
        group.newest[i] = table == null ? NO_ADDRESS : table.newestWith(group.tags[i]);
      }
      if (wantsRecords) {
        prefetchRecords(group.newest);
      }
      expectsDisk = System.nanoTime() - startNanos > (long) DISK_NANOS_FOR_A_KEY * group.size();
    }

    void prefetchSlots(Group group) {
      for (int i = 0; expectsDisk && i < group.size(); i++) {
        if (group.tables[i] != null) {
          group.tables[i].requestPages(group.tags[i]);
        }
      }
      long sum = 0;
      Table[] tables = group.tables;
      for (Table table : tables) {
        sum += table == null ? 0 : table.prefetchFields();
      }
      for (Table table : tables) {
        sum += table == null ? 0 : table.prefetchSizes();
      }
      for (int i = 0; i < tables.length; i++) {
        sum += tables[i] == null ? 0 : tables[i].prefetchRecent(group.tags[i]);
      }
      for (int i = 0; i < tables.length; i++) {
        sum += tables[i] == null ? 0 : tables[i].prefetchOlder(group.tags[i]);
      }
      prefetched = sum;
    }

    private void prefetchRecords(long[] addresses) {
      Segments segments = shared.segments();
      for (int i = 0; expectsDisk && i < addresses.length; i++) {
        if (addresses[i] != NO_ADDRESS) {
          segments.requestPages(addresses[i]);
        }
      }
      long sum = 0;
      for (long address : addresses) {
        sum += address == NO_ADDRESS ? 0 : segments.prefetch(address);
      }
      prefetched = sum;
    }
  }
}
