package baton.server.disk;

import baton.engine.state.Change;
import java.util.List;

/**
 * Keeps recently decompressed blocks by their addresses. Whoever reads one key of a block often
 * reads the others soon, as audits, retries and replays do. Any thread may use it, and a race costs
 * only a decompression. No address is used twice, so no entry becomes wrong.
 */
final class BlockCache {
  /** A usual block takes half of this. Of larger ones, only the last is kept. */
  private static final int MAX_BLOCK_BYTES = 32 << 10;

  private static final int HEAP_BYTES_FOR_A_CHANGE = 40;

  /** The collector copies all that were replaced since its last run. */
  private static final int MAX_BLOCKS = 2_048;

  private record Entry(long address, List<Change> changes) {}

  private final Entry[] entries;
  private Entry lastLarge = new Entry(IndexSlot.NO_ADDRESS, List.of());

  BlockCache(long heapBytes) {
    entries = new Entry[Math.clamp(heapBytes / MAX_BLOCK_BYTES, 1, MAX_BLOCKS)];
  }

  /** Returns null if the block is not here. */
  List<Change> get(long address) {
    Entry entry = entries[placeOf(address)];
    if (entry == null || entry.address() != address) {
      entry = lastLarge;
    }
    return entry.address() == address ? entry.changes() : null;
  }

  void put(long address, List<Change> changes) {
    long bytes = changes.stream().mapToLong(it -> it.sizeBytes() + HEAP_BYTES_FOR_A_CHANGE).sum();
    if (bytes > MAX_BLOCK_BYTES) {
      lastLarge = new Entry(address, changes);
    } else {
      entries[placeOf(address)] = new Entry(address, changes);
    }
  }

  /** A stored block takes about 2 kB, so neighbours seldom share a place. */
  private int placeOf(long address) {
    return (int) ((address >>> 11) % entries.length);
  }
}
