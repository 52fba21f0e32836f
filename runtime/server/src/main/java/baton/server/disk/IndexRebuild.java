package baton.server.disk;

import baton.engine.state.Partitions;
import baton.server.disk.EntryFormat.Erasure;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Builds the index when a store is opened, on every core. First each file is read once, from start
 * to end, which checks every record and sorts {@link ScannedEntries} of its entries by partition.
 * Then each partition keeps the latest scanned entry of each key, and its table is written once.
 *
 * <p>No record is read at random. Instead keys are told apart by their {@linkplain
 * KeyTags#fingerprintOf fingerprints}.
 */
final class IndexRebuild {
  private static final int MAX_THREADS = 16;
  private static final int MIN_HEAP_BYTES_FOR_A_THREAD = 8 << 20;
  private static final int MIN_SCANNED_ENTRIES_IN_A_PAGE = 16;

  /** These fill 12 kB, which is a whole number of the pages of the system. */
  private static final int MAX_SCANNED_ENTRIES_IN_A_PAGE = 512;

  /**
   * Of a key while its partition's scanned entries are compared, with the room that lists grow by.
   */
  private static final int HEAP_BYTES_FOR_A_KEY = 112;

  private static final int MIN_SCANNED_ENTRIES_IN_A_PASS = 4_096;
  private static final int NONE = -1;

  private interface Task {
    void run(int thread, int item) throws IOException;
  }

  private final Path folder;
  private final Segments segments;
  private final EntryFormat entries;
  private final IndexTables tables;
  private final long heapBytesForAThread;
  private final int threadCount;
  private final List<ScannedEntries> scannedEntries = new ArrayList<>();

  /** For each partition, the address of its last erasure. */
  private final AtomicLongArray erasedBefore = new AtomicLongArray(IndexTables.PARTITION_LIMIT);

  IndexRebuild(
      Path folder, Segments segments, EntryFormat entries, IndexTables tables, long heapBytes) {
    this.folder = folder;
    this.segments = segments;
    this.entries = entries;
    this.tables = tables;
    int cores = Math.min(Runtime.getRuntime().availableProcessors(), MAX_THREADS);
    threadCount = Math.clamp(heapBytes / MIN_HEAP_BYTES_FOR_A_THREAD, 1, cores);
    heapBytesForAThread = heapBytes / threadCount;
  }

  /** Opens the segments, and fills the tables and the estimate, which must be empty. */
  void run(ExpiringBytes expiring) throws IOException {
    try {
      readFiles(expiring);
      fillTables();
    } finally {
      for (ScannedEntries each : scannedEntries) {
        each.close();
      }
    }
  }

  private void readFiles(ExpiringBytes expiring) throws IOException {
    long countInAPage = heapBytesForAThread / 2 / Partitions.COUNT / ScannedEntries.BYTES_FOR_ONE;
    for (int thread = 0; thread < threadCount; thread++) {
      scannedEntries.add(
          new ScannedEntries(
              folder.resolve("scanned" + thread),
              Math.clamp(
                  countInAPage, MIN_SCANNED_ENTRIES_IN_A_PAGE, MAX_SCANNED_ENTRIES_IN_A_PAGE)));
    }
    long[] files = segments.mapAll();
    long[] ends = new long[files.length];
    ExpiringBytes[] expiringByFile = new ExpiringBytes[files.length];
    inParallel(
        files.length,
        (thread, file) -> {
          expiringByFile[file] = new ExpiringBytes(segments.fileBytes());
          ends[file] = readFile(files[file], scannedEntries.get(thread), expiringByFile[file]);
        });
    segments.resume(ends);
    for (ExpiringBytes ofFile : expiringByFile) {
      expiring.addAll(ofFile);
    }
  }

  private long readFile(long start, ScannedEntries seen, ExpiringBytes expiring)
      throws IOException {
    List<StoreEntry> found = new ArrayList<>();
    EntryFormat.Expander expander = entries.new Expander(IndexTables.ALL_PARTITIONS);
    return segments.visitSound(
        start,
        (address, record) -> {
          if (EntryFormat.erasureIn(record) instanceof Erasure erasure) {
            for (int at = erasure.fromPartition(); at < erasure.toPartition(); at++) {
              erasedBefore.accumulateAndGet(at, address, Math::max);
            }
            return;
          }
          expander.expand(address, record, found);
          for (StoreEntry entry : found) {
            seen.add(
                entry.change().partition(),
                IndexSlot.of(tables.tags().of(entry), address),
                tables.tags().fingerprintOf(entry.change()),
                entry.liveBytes(),
                entry.change().lastingBytes(),
                entry.isInBlock());
            expiring.add(entry);
          }
          found.clear();
        });
  }

  private void fillTables() throws IOException {
    BitSet all = new BitSet();
    scannedEntries.forEach(each -> each.addPartitionsTo(all));
    int[] partitions = all.stream().toArray();
    // A table's share of the heap depends on how many there are.
    for (int partition : partitions) {
      tables.create(partition, erasedBefore.get(partition));
    }
    inParallel(partitions.length, (_, item) -> fillTable(partitions[item]));
  }

  /** A partition whose keys would not fit the heap at once is taken in ranges of tags. */
  private void fillTable(int partition) throws IOException {
    long count = scannedEntries.stream().mapToLong(each -> each.countOf(partition)).sum();
    long maxInAPass =
        Math.max(MIN_SCANNED_ENTRIES_IN_A_PASS, heapBytesForAThread / 2 / HEAP_BYTES_FOR_A_KEY);
    int passes = Math.toIntExact(Math.ceilDiv(count, maxInAPass));
    SortedSlots slots = new SortedSlots();
    long liveBytes = 0;
    long lastingBytes = 0;
    for (int pass = 0; pass < passes; pass++) {
      Latest latest = new Latest(erasedBefore.get(partition), pass, passes, (int) (count / passes));
      for (ScannedEntries each : scannedEntries) {
        each.visit(partition, latest);
      }
      latest.addSlotsTo(slots);
      liveBytes += latest.liveSizes.intStream().asLongStream().sum();
      lastingBytes += latest.lastingSizes.intStream().asLongStream().sum();
    }
    tables.fill(partition, slots, liveBytes, lastingBytes);
  }

  /** Keeps the scanned entry with the highest address for each key in one range of tags. */
  private final class Latest implements ScannedEntries.Visitor {
    private static final int MAX_UNREPORTED = 4_096;

    private final long firstAddress;
    private final int pass;
    private final int passes;
    private final Long2IntOpenHashMap placesByHash;
    private final LongArrayList slots;
    private final LongArrayList fingerprints;
    private final BitSet inBlocks = new BitSet();
    private final IntArrayList liveSizes;
    private final IntArrayList lastingSizes;
    private final LongArrayList outdated = new LongArrayList();

    Latest(long firstAddress, int pass, int passes, int expectedCount) {
      this.firstAddress = firstAddress;
      this.pass = pass;
      this.passes = passes;
      placesByHash = new Long2IntOpenHashMap(expectedCount);
      placesByHash.defaultReturnValue(NONE);
      slots = new LongArrayList(expectedCount);
      fingerprints = new LongArrayList(expectedCount);
      liveSizes = new IntArrayList(expectedCount);
      lastingSizes = new IntArrayList(expectedCount);
    }

    @Override
    public void visit(
        long slot, long fingerprint, int liveBytes, int lastingBytes, boolean isInBlock) {
      long address = IndexSlot.addressIn(slot, segments.start());
      if (address < firstAddress || IndexSlot.homeOf(IndexSlot.tagIn(slot), passes) != pass) {
        return;
      }
      int place = placesByHash.putIfAbsent(fingerprint, slots.size());
      for (long next = fingerprint + 1;
          place != NONE && IndexSlot.tagIn(slots.getLong(place)) != IndexSlot.tagIn(slot);
          next++) {
        place = placesByHash.putIfAbsent(next, slots.size());
      }
      if (place == NONE) {
        inBlocks.set(slots.size(), isInBlock);
        slots.add(slot);
        fingerprints.add(fingerprint);
        liveSizes.add(liveBytes);
        lastingSizes.add(lastingBytes);
        return;
      }
      long otherAddress = IndexSlot.addressIn(slots.getLong(place), segments.start());
      if (otherAddress < address) {
        slots.set(place, slot);
        inBlocks.set(place, isInBlock);
        liveSizes.set(place, liveBytes);
        lastingSizes.set(place, lastingBytes);
      }
      outdated.add(Math.min(address, otherAddress));
      if (outdated.size() == MAX_UNREPORTED) {
        reportOutdated();
      }
    }

    /** In order, and those that keys share only once. Call it once, after the last visit. */
    void addSlotsTo(SortedSlots all) {
      reportOutdated();
      long previous = IndexSlot.EMPTY;
      for (int at : placesInOrder()) {
        if (slots.getLong(at) != previous) {
          previous = slots.getLong(at);
          int sizes =
              EntrySizes.of(liveSizes.getInt(at), lastingSizes.getInt(at), inBlocks.get(at));
          all.add(previous, fingerprints.getLong(at), sizes);
        }
      }
    }

    /** Tags are uniform, so a counting sort into as many buckets as slots leaves few to move. */
    private int[] placesInOrder() {
      int count = slots.size();
      int[] ends = new int[count + 1];
      for (int at = 0; at < count; at++) {
        ends[bucketOf(at) + 1]++;
      }
      for (int bucket = 1; bucket < count; bucket++) {
        ends[bucket] += ends[bucket - 1];
      }
      int[] places = new int[count];
      for (int at = 0; at < count; at++) {
        places[ends[bucketOf(at)]++] = at;
      }
      for (int i = 1; i < count; i++) {
        int place = places[i];
        int to = i;
        for (; to > 0 && slots.getLong(places[to - 1]) > slots.getLong(place); to--) {
          places[to] = places[to - 1];
        }
        places[to] = place;
      }
      return places;
    }

    private int bucketOf(int place) {
      int count = slots.size();
      return IndexSlot.homeOf(IndexSlot.tagIn(slots.getLong(place)), passes * count) - pass * count;
    }

    private void reportOutdated() {
      tables.markOutdated(outdated);
      outdated.clear();
    }
  }

  /** Returns or throws only once every thread has ended, since they read the mapped files. */
  private void inParallel(int itemCount, Task task) throws IOException {
    AtomicInteger next = new AtomicInteger();
    List<Future<?>> results = new ArrayList<>();
    try (ExecutorService threads =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("rebuild").factory())) {
      for (int i = 0; i < Math.min(threadCount, itemCount); i++) {
        results.add(threads.submit(worker(i, next, itemCount, task)));
      }
    }
    for (Future<?> result : results) {
      rethrowFailureOf(result);
    }
  }

  private static Callable<Void> worker(int thread, AtomicInteger next, int itemCount, Task task) {
    return () -> {
      try {
        for (int item; (item = next.getAndIncrement()) < itemCount; ) {
          task.run(thread, item);
        }
        return null;
      } finally {
        next.set(itemCount); // After a failure the others need not go on.
      }
    };
  }

  private static void rethrowFailureOf(Future<?> result) throws IOException {
    try {
      result.get();
    } catch (ExecutionException failure) {
      switch (failure.getCause()) {
        case IOException problem -> throw problem;
        case RuntimeException problem -> throw problem;
        case Error problem -> throw problem;
        default -> throw new IllegalStateException("cannot index the store", failure.getCause());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
