package baton.server.disk.hash;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Shares some heap evenly among the tables, and gives them files. One thread at a time. */
final class TableSpace {
  private static final long USUAL_HEAP_BYTES = 64 << 20;

  /** The slot itself, and room for the one that it may outdate. */
  private static final int HEAP_BYTES_FOR_A_SLOT = 2 * Long.BYTES;

  /** Fewer would not pay for making a file. */
  private static final int LEAST_SLOTS = 256;

  /** A merge copies every slot, so a huge table gets more than usual, to make merges rarer. */
  private static final int MOST_KEYS_FOR_A_SLOT = 16;

  private final Path folder;
  private final long usualSlots;
  private final long mostSlots;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(64 << 10);
  private int tableCount;

  TableSpace(Path folder, long mostHeapBytes) {
    this.folder = folder;
    usualSlots = Math.min(USUAL_HEAP_BYTES, mostHeapBytes / 4) / HEAP_BYTES_FOR_A_SLOT;
    mostSlots = mostHeapBytes / HEAP_BYTES_FOR_A_SLOT;
  }

  void tableAdded() {
    tableCount++;
  }

  void tableRemoved() {
    tableCount--;
  }

  /** The most that a table of that size may have on the heap. */
  int recentSlotsFor(int keyCount) {
    int wanted = keyCount / MOST_KEYS_FOR_A_SLOT;
    long allowed = Math.clamp(wanted, usualSlots / tableCount, mostSlots / tableCount);
    return (int) Math.max(LEAST_SLOTS, allowed);
  }

  SlotFileWriter newFile(int slotCount) throws IOException {
    return new SlotFileWriter(folder, buffer, slotCount);
  }
}
