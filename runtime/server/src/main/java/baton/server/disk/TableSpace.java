package baton.server.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Divides the index's share of the heap among the partitions' {@link IndexTable}s, and creates the
 * files to which they spill.
 */
final class TableSpace {
  /** For each table, if all of them fit in half of what they may take. */
  private static final int USUAL_SLOTS = 32_768;

  /** The slot itself, and the place of the one that it may outdate. */
  private static final int HEAP_BYTES_FOR_A_SLOT = Long.BYTES + Integer.BYTES;

  /** Fewer would not pay for making a file. */
  private static final int MIN_SLOTS = 256;

  /** A merge copies every slot, so a huge table gets more than usual, to make merges rarer. */
  private static final int MAX_KEYS_FOR_A_SLOT = 16;

  private final Path folder;
  private final long maxSlots;
  private final ThreadLocal<ByteBuffer> buffers =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(64 << 10));
  private final AtomicInteger tableCount = new AtomicInteger();

  TableSpace(Path folder, long maxHeapBytes) {
    this.folder = folder;
    maxSlots = maxHeapBytes / HEAP_BYTES_FOR_A_SLOT;
  }

  void tableAdded() {
    tableCount.incrementAndGet();
  }

  void tableRemoved() {
    tableCount.decrementAndGet();
  }

  /** The most that a table of that size may have on the heap. */
  int recentSlotsFor(int keyCount) {
    long share = maxSlots / tableCount.get();
    long usual = Math.min(USUAL_SLOTS, share / 2);
    long allowed = Math.clamp(keyCount / MAX_KEYS_FOR_A_SLOT, usual, share);
    return (int) Math.max(MIN_SLOTS, allowed);
  }

  SlotFileWriter newFile(int slotCount) throws IOException {
    // A file loses its name as soon as it is open, but two threads may be opening one at once.
    Path file = folder.resolve("table" + Thread.currentThread().threadId());
    return new SlotFileWriter(file, buffers.get(), slotCount);
  }
}
