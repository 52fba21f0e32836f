package baton.server.disk;

import static baton.server.disk.Lookups.MOST_KEYS;
import static baton.server.disk.Slot.NO_ADDRESS;

import baton.engine.state.Change;
import baton.engine.state.HashedKey;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The index: a {@link Table} for each partition that has keys. One thread at a time may change it,
 * while any number read.
 */
final class Tables {
  static final int PARTITION_LIMIT = 1 << 16;

  private final Table.Shared shared;
  private final AtomicReferenceArray<Table> tables = new AtomicReferenceArray<>(PARTITION_LIMIT);

  /** The tables are built anew at each start, so it need not be kept. */
  private final long seed = new SecureRandom().nextLong();

  private final ThreadLocal<Lookups> forReaders;
  private final Lookups forWriter;
  private final OutdatedRegions outdated = new OutdatedRegions();
  private long liveBytes;

  Tables(Table.Shared shared) {
    this.shared = shared;
    forReaders = ThreadLocal.withInitial(() -> new Lookups(shared.segments()));
    forWriter = new Lookups(shared.segments());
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
    Lookups group = forReaders.get();
    for (int from = 0; from < keys.length; from += MOST_KEYS) {
      long stamp = shared.readLock().acquire();
      try {
        group.clear();
        for (int i = from; i < Math.min(keys.length, from + MOST_KEYS); i++) {
          group.add(tables.get(keys[i].partition()), keys[i].hash());
        }
        group.findNewest(true);
        for (int i = 0; i < group.count(); i++) {
          values[from + i] = valueOf(keys[from + i], group.newest(i));
        }
      } finally {
        shared.readLock().release(stamp);
      }
    }
    return values;
  }

  /** Makes each the latest of its key, in order. */
  void putAll(List<Entry> entries) throws IOException {
    for (int from = 0; from < entries.size(); from += MOST_KEYS) {
      Lookups group = groupOf(entries, from);
      group.findNewest(true);
      for (int i = 0; i < group.count(); i++) {
        Entry entry = entries.get(from + i);
        Table table = group.table(i);
        int tag = group.tag(i);
        liveBytes += entry.liveBytes();
        // The group was looked up before any of it was put, and may have one key twice.
        if (group.newest(i) == NO_ADDRESS && !group.repeatsTag(i)) {
          table.addNew(tag, entry);
        } else if (table.put(tag, entry) instanceof Entry replaced) {
          liveBytes -= replaced.liveBytes();
          outdated.add(replaced.address());
        }
      }
    }
  }

  /** Those that are the latest of their keys. Only for the thread that may change the tables. */
  List<Entry> latestAmong(List<Entry> entries) throws Damage {
    List<Entry> unerased = entries.stream().filter(entry -> !isErased(entry)).toList();
    List<Entry> doubtful = unerased.stream().filter(it -> outdated.contains(it.address())).toList();
    List<Entry> replaced = new ArrayList<>();
    for (int from = 0; from < doubtful.size(); from += MOST_KEYS) {
      Lookups group = groupOf(doubtful, from);
      group.findNewest(false);
      for (int i = 0; i < group.count(); i++) {
        Entry entry = doubtful.get(from + i);
        if (group.newest(i) != entry.address() && !group.table(i).isLatest(entry, group.tag(i))) {
          replaced.add(entry);
        }
      }
    }
    List<Entry> latest = new ArrayList<>(unerased.size() - replaced.size());
    int nextReplaced = 0;
    for (Entry entry : unerased) {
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
  void move(List<Entry> originals, List<Entry> copies) throws IOException {
    for (Entry original : originals) {
      tables.get(original.change().partition()).forget(original);
      liveBytes -= original.liveBytes();
    }
    for (int from = 0; from < copies.size(); from += MOST_KEYS) {
      Lookups group = groupOf(copies, from);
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

  private boolean isErased(Entry entry) {
    Table table = tables.get(entry.change().partition());
    return table == null || entry.address() < table.firstAddress();
  }

  /** Adds a table for each entry that is the first of its partition. */
  private Lookups groupOf(List<Entry> entries, int from) {
    forWriter.clear();
    for (int i = from; i < Math.min(entries.size(), from + MOST_KEYS); i++) {
      Change change = entries.get(i).change();
      int partition = change.partition();
      if (tables.get(partition) == null) {
        tables.set(partition, new Table(shared, entries.get(i).address()));
      }
      forWriter.add(tables.get(partition), change.keyHash(seed));
    }
    return forWriter;
  }
}
