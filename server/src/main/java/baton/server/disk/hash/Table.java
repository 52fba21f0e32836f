package baton.server.disk.hash;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.LongBuffer;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Where the latest entry of each key of one partition lies. A slot holds 24 bits of the key's hash
 * above the entry's address, or zero. Those bits also choose the slot, so growing reads no keys,
 * and a miss seldom reads any.
 */
final class Table {
  private static final int TAG_BITS = Long.SIZE - Segments.ADDRESS_BITS;
  private static final long ADDRESS_MASK = (1L << Segments.ADDRESS_BITS) - 1;
  private static final int FIRST_CAPACITY = 16;

  private final Segments segments;
  private final Slots memory;
  private Slots.Block block;
  private LongBuffer slots;
  private int count;
  private long entryBytes;

  /** Secret, so that neither a client nor the order of a scan can crowd the keys together. */
  private long seed;

  Table(Segments segments, Slots memory) {
    this.segments = segments;
    this.memory = memory;
  }

  /** Returns null if there is no such key. */
  synchronized byte[] entryOf(byte[] key) throws Damage {
    if (slots == null) {
      return null;
    }
    long tag = tagOf(key);
    for (int at = homeOf(tag); slots.get(at) != 0; at = after(at)) {
      byte[] entry = entryIfMatch(slots.get(at), tag, key);
      if (entry != null) {
        return entry;
      }
    }
    return null;
  }

  /** Returns by how many bytes the partition has grown. */
  synchronized int put(byte[] key, long address, int size) throws IOException {
    if (slots == null || count >= slots.capacity() / 4 * 3) {
      grow();
    }
    long tag = tagOf(key);
    int at = homeOf(tag);
    byte[] replaced = null;
    while (slots.get(at) != 0 && (replaced = entryIfMatch(slots.get(at), tag, key)) == null) {
      at = after(at);
    }
    slots.put(at, slotOf(tag, address));
    count += replaced == null ? 1 : 0;
    int growth = replaced == null ? size : size - replaced.length;
    entryBytes += growth;
    return growth;
  }

  synchronized boolean isLatest(byte[] key, long address) {
    if (slots == null) {
      return false;
    }
    long tag = tagOf(key);
    int at = homeOf(tag);
    while (slots.get(at) != 0 && slots.get(at) != slotOf(tag, address)) {
      at = after(at);
    }
    return slots.get(at) != 0;
  }

  synchronized long[] addresses() {
    return IntStream.range(0, slots == null ? 0 : slots.capacity())
        .mapToLong(at -> slots.get(at))
        .filter(slot -> slot != 0)
        .map(slot -> slot & ADDRESS_MASK)
        .toArray();
  }

  /** Returns the bytes of the entries that it held. */
  synchronized long clear() {
    long held = entryBytes;
    if (block != null) {
      memory.free(block);
    }
    block = null;
    slots = null;
    count = 0;
    entryBytes = 0;
    return held;
  }

  private byte[] entryIfMatch(long slot, long tag, byte[] key) throws Damage {
    if (slot >>> Segments.ADDRESS_BITS != tag) {
      return null;
    }
    byte[] entry = segments.entryAt(slot & ADDRESS_MASK);
    return Entries.hasKey(entry, key) ? entry : null;
  }

  private void grow() throws IOException {
    Slots.Block old = block;
    block = memory.allocate(old == null ? FIRST_CAPACITY : 2 * slots.capacity());
    slots = block.longs();
    if (old == null) {
      seed = ThreadLocalRandom.current().nextLong();
      return;
    }
    for (int from = 0; from < old.longs().capacity(); from++) {
      long slot = old.longs().get(from);
      if (slot != 0) {
        int at = homeOf(slot >>> Segments.ADDRESS_BITS);
        while (slots.get(at) != 0) {
          at = after(at);
        }
        slots.put(at, slot);
      }
    }
    memory.free(old);
  }

  private long tagOf(byte[] key) {
    long hash = seed;
    for (byte each : key) {
      hash = Long.rotateLeft((hash ^ each) * 0x9E3779B97F4A7C15L, 29);
    }
    return Math.max(1, HashCommon.murmurHash3(hash) >>> Segments.ADDRESS_BITS);
  }

  private static long slotOf(long tag, long address) {
    return tag << Segments.ADDRESS_BITS | address & ADDRESS_MASK;
  }

  private int homeOf(long tag) {
    return (int) (tag * slots.capacity() >>> TAG_BITS);
  }

  private int after(int at) {
    return (at + 1) & (slots.capacity() - 1);
  }
}
