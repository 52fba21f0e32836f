package baton.server.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Divides the index's share of the heap among the partitions' {@link IndexTable}s, and creates the
 * files to which they spill. The filters of those files may take half as much again.
 */
final class TableSpace {
  /** For each table, if all of them fit in half of what they may take. */
  private static final int USUAL_SLOTS = 32_768;

  /** The slot itself, the place of the one that it may outdate, and its summary. */
  private static final int HEAP_BYTES_FOR_A_SLOT =
      Long.BYTES + Integer.BYTES + RecentSummaries.HEAP_BYTES_FOR_A_SLOT;

  /** Fewer would not pay for making a file. */
  private static final int MIN_SLOTS = 256;

  /** A merge copies every slot, so a huge table gets more than usual, to make merges rarer. */
  private static final int MAX_KEYS_FOR_A_SLOT = 16;

  /** Beyond this, growing a table would hold up a snapshot for long. */
  private static final int MAX_SLOTS_WITHOUT_FILE = 1 << 20;

  private final Path folder;
  private final long maxSlots;
  private final long maxSlotsWithoutFiles;
  private final long maxFilterBytes;
  private final AtomicLong slotsWithoutFiles = new AtomicLong();
  private final ThreadLocal<ByteBuffer> buffers =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(64 << 10));
  private final AtomicInteger tableCount = new AtomicInteger();

  TableSpace(Path folder, long maxHeapBytes) {
    this.folder = folder;
    maxSlots = maxHeapBytes / HEAP_BYTES_FOR_A_SLOT;
    maxSlotsWithoutFiles = maxHeapBytes / 2 / Long.BYTES;
    maxFilterBytes = maxHeapBytes / 2;
  }

  void tableAdded() {
    tableCount.incrementAndGet();
  }

  void tableRemoved() {
    tableCount.decrementAndGet();
  }

  /** The most that a table with a file of that size may have on the heap. */
  int recentSlotsFor(int keyCount) {
    long share = maxSlots / tableCount.get();
    long usual = Math.min(USUAL_SLOTS, share / 2);
    long allowed = Math.clamp(keyCount / MAX_KEYS_FOR_A_SLOT, usual, share);
    return (int) Math.max(MIN_SLOTS, allowed);
  }

  /**
   * The most for a table that has no file, and so notes no outdated places. It may fill half of its
   * share, since a file would add a miss of the TLB to most look-ups.
   */
  int slotsWithoutFile() {
    return Math.clamp(maxSlotsWithoutFiles / tableCount.get(), MIN_SLOTS, MAX_SLOTS_WITHOUT_FILE);
  }

  /** Shares shrink as a restore adds tables, so the earlier ones may have taken all the room. */
  boolean hasRoomFor(int moreSlots) {
    return slotsWithoutFiles.get() + moreSlots <= maxSlotsWithoutFiles;
  }

  void countSlotsWithoutFile(int change) {
    slotsWithoutFiles.addAndGet(change);
  }

  SlotFileWriter newFile(int slotCount, int countWithoutSummary) throws IOException {
    // A file loses its name as soon as it is open, but two threads may be opening one at once.
    Path file = folder.resolve("table" + Thread.currentThread().threadId());
    TagFilter.Builder filter =
        new TagFilter.Builder(countWithoutSummary, maxFilterBytes / tableCount.get());
    return new SlotFileWriter(file, buffers.get(), slotCount, filter);
  }
}
