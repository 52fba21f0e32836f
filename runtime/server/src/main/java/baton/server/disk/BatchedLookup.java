package baton.server.disk;

import static baton.server.disk.IndexSlot.NO_ADDRESS;

import baton.server.memory.Prefetch;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Looks up a group of keys in the store, with their memory accesses overlapped. Each look-up misses
 * the processor's cache three times: in its table's fields, in its slots and in its record. A miss
 * takes 170 ns alone, but 10 ns among many that are in flight together. So each of those steps is a
 * short loop over the whole group.
 */
final class BatchedLookup {
  /** Many more would push the first ones' pages out of the TLB again. */
  static final int MAX_KEYS = 64;

  /** How far most searches of recent slots go, which may be into the next line of the cache. */
  private static final int USUAL_STEPS = 3;

  /** Longer than memory takes, even with the requests for pages, and shorter than a disk. */
  private static final int DISK_NANOS_FOR_A_KEY = 5_000;

  private final Segments segments;
  private final AtomicReferenceArray<IndexTable> tablesByPartition;
  private final int[] partitions = new int[MAX_KEYS];
  private final IndexTable[] tables = new IndexTable[MAX_KEYS];
  private final int[] tags = new int[MAX_KEYS];
  private final long[] newest = new long[MAX_KEYS];
  private final long[][] recent = new long[MAX_KEYS][];
  private final SlotFile[] older = new SlotFile[MAX_KEYS];
  private final int[] homes = new int[MAX_KEYS];
  private final Prefetch mapped = new Prefetch(2 * MAX_KEYS);
  private int count;

  /** A bit for the low bits of each tag in the group. */
  private final long[] seenTags = new long[32];

  /** A bit for each key whose tag found its bit there set already. */
  private long mayRepeat;

  /** Whether the group before was so slow that it must have waited for the disk. */
  private boolean expectsDisk;

  /** Written only so that the JIT compiler cannot remove the reads that prefetch. */
  @SuppressWarnings("unused")
  private long prefetched;

  BatchedLookup(Segments segments, AtomicReferenceArray<IndexTable> tablesByPartition) {
    this.tablesByPartition = tablesByPartition;
    this.segments = segments;
  }

  void clear() {
    count = 0;
    mayRepeat = 0;
    Arrays.fill(seenTags, 0);
  }

  void add(int partition, int tag) {
    int word = tag >>> 6 & (seenTags.length - 1);
    mayRepeat |= (seenTags[word] >>> tag & 1) << count;
    seenTags[word] |= 1L << tag;
    partitions[count] = partition;
    tags[count++] = tag;
  }

  int count() {
    return count;
  }

  /** Call it after a look-up or a prefetch. It is null if the key's partition is empty. */
  IndexTable table(int i) {
    return tables[i];
  }

  int tag(int i) {
    return tags[i];
  }

  /** Whether an earlier key of the group has the same tag. */
  boolean repeatsTag(int i) {
    if ((mayRepeat & 1L << i) != 0) {
      for (int earlier = 0; earlier < i; earlier++) {
        if (tags[earlier] == tags[i]) {
          return true;
        }
      }
    }
    return false;
  }

  /** What {@link IndexTable#newestWith} gave for that key in {@link #findNewest}. */
  long newest(int i) {
    return newest[i];
  }

  void findNewest() throws StoreCorrupted {
    findNewest(0);
  }

  /** For each key whose bit is set, it may overlook older slots that have summaries. */
  void findNewest(long mayBeBlind) throws StoreCorrupted {
    long startNanos = System.nanoTime();
    prefetchRecent();
    for (int i = 0; i < count; i++) {
      newest[i] = tables[i] == null ? NO_ADDRESS : tables[i].newestRecentWith(tags[i]);
    }
    findOlder(mayBeBlind);
    for (int i = 0; i < count; i++) {
      if (newest[i] != NO_ADDRESS) {
        segments.prefetch(newest[i], mapped);
      }
    }
    prefetchMapped();
    expectsDisk = System.nanoTime() - startNanos > (long) DISK_NANOS_FOR_A_KEY * count;
  }

  void prefetchRecent() {
    for (int i = 0; i < count; i++) {
      tables[i] = tablesByPartition.get(partitions[i]);
    }
    for (int i = 0; i < count; i++) {
      recent[i] = tables[i] == null ? IndexTable.NO_SLOTS : tables[i].recentSlots();
      older[i] = tables[i] == null ? null : tables[i].olderSlots();
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      homes[i] = IndexSlot.homeOf(tags[i], recent[i].length);
      sum += older[i] == null ? 0 : older[i].words().sizeBytes();
    }
    for (int i = 0; i < count; i++) {
      long[] slots = recent[i];
      sum += slots[homes[i]] + slots[Math.min(homes[i] + USUAL_STEPS, slots.length - 1)];
    }
    prefetched = sum;
  }

  /** For the keys that have no recent slot. A request's record and its entities share a tag. */
  private void findOlder(long mayBeBlind) throws StoreCorrupted {
    for (int i = 0; i < count; i++) {
      boolean mayBeThere =
          newest[i] == NO_ADDRESS
              && older[i] != null
              && ((mayBeBlind & 1L << i) == 0
                  ? older[i].filter().mayHave(tags[i])
                  : older[i].filter().mayHaveWithoutSummary(tags[i]));
      older[i] = mayBeThere ? older[i] : null;
    }
    for (int i = 0; i < count; i++) {
      if (older[i] != null) {
        older[i].prefetch(tags[i], mapped);
      }
    }
    prefetchMapped();
    for (int i = 0; i < count; i++) {
      if (older[i] != null) {
        boolean repeats = i > 0 && tags[i] == tags[i - 1] && older[i] == older[i - 1];
        newest[i] = repeats ? newest[i - 1] : older[i].newestWith(tags[i], segments.start());
      }
    }
  }

  private void prefetchMapped() {
    if (expectsDisk) {
      mapped.requestPages();
    }
    prefetched += mapped.run();
  }
}
