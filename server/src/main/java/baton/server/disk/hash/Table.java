package baton.server.disk.hash;

import baton.steps.bytes.ByteReader;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.LongBuffer;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Where the latest entry of each key of one partition lies. A slot holds 24 bits of the key's hash
 * above the entry's address, or zero. Those bits also choose the slot, so growing reads no keys,
 * and a miss seldom reads any.
 *
 * <p>One thread at a time changes it. Readers take no lock, and get an {@link
 * IllegalStateException} if their memory has just been given back.
 */
final class Table {
  static final long NOWHERE = -1;

  private static final int TAG_BITS = Long.SIZE - Segments.ADDRESS_BITS;
  private static final long ADDRESS_MASK = (1L << Segments.ADDRESS_BITS) - 1;
  private static final int LEAST_CAPACITY = 32;

  private final Segments segments;
  private final Slots memory;

  /** Secret, so that neither a client nor the order of a scan can crowd the keys together. */
  private final long seed = ThreadLocalRandom.current().nextLong();

  private Slots.Block block;
  private volatile LongBuffer slots;
  private int count;
  private long entryBytes;

  Table(Segments segments, Slots memory) throws IOException {
    this.segments = segments;
    this.memory = memory;
    // Partitions fill evenly, so tables of one size would all grow in the same second.
    block = memory.allocate(LEAST_CAPACITY + ThreadLocalRandom.current().nextInt(LEAST_CAPACITY));
    slots = block.longs();
  }

  int tagOf(byte[] key) {
    long hash = seed + key.length;
    ByteReader in = new ByteReader(key);
    while (in.remaining() >= Long.BYTES) {
      hash = HashCommon.murmurHash3(hash ^ in.readLong());
    }
    long tail = 0;
    while (in.hasMore()) {
      tail = tail << Byte.SIZE | in.readByte();
    }
    return (int) Math.max(1, HashCommon.murmurHash3(hash ^ tail) >>> Segments.ADDRESS_BITS);
  }

  /** Brings the first slot for that tag into the processor's cache. */
  long touch(int tag) {
    LongBuffer seen = slots;
    return seen.get(homeOf(tag, seen));
  }

  /** The address of the first entry with that tag, which is nearly always the key's, if any. */
  long likelyAddress(int tag) {
    LongBuffer seen = slots;
    long slot;
    for (int at = homeOf(tag, seen); (slot = seen.get(at)) != 0; at = after(at, seen)) {
      if (tagIn(slot) == tag) {
        return slot & ADDRESS_MASK;
      }
    }
    return NOWHERE;
  }

  /** Returns null if there is no such key. */
  Entry entryOf(byte[] key, int tag) throws Damage {
    LongBuffer seen = slots;
    long slot;
    for (int at = homeOf(tag, seen); (slot = seen.get(at)) != 0; at = after(at, seen)) {
      Entry entry = entryIfMatch(slot, tag, key);
      if (entry != null) {
        return entry;
      }
    }
    return null;
  }

  /** Returns by how many bytes the partition has grown. */
  int put(byte[] key, int tag, long address, int size) throws IOException {
    if (count >= slots.capacity() / 4 * 3) {
      grow();
    }
    LongBuffer seen = slots;
    int at = homeOf(tag, seen);
    Entry replaced = null;
    while (seen.get(at) != 0 && (replaced = entryIfMatch(seen.get(at), tag, key)) == null) {
      at = after(at, seen);
    }
    VarHandle.releaseFence(); // A reader that sees the slot must see what it points to.
    seen.put(at, slotOf(tag, address));
    count += replaced == null ? 1 : 0;
    int growth = replaced == null ? size : size - replaced.sizeBytes();
    entryBytes += growth;
    return growth;
  }

  boolean isLatest(byte[] key, long address) {
    LongBuffer seen = slots;
    int tag = tagOf(key);
    int at = homeOf(tag, seen);
    while (seen.get(at) != 0 && seen.get(at) != slotOf(tag, address)) {
      at = after(at, seen);
    }
    return seen.get(at) != 0;
  }

  long[] addresses() {
    LongBuffer seen = slots;
    long[] addresses =
        IntStream.range(0, seen.capacity())
            .mapToLong(seen::get)
            .filter(slot -> slot != 0)
            .map(slot -> slot & ADDRESS_MASK)
            .toArray();
    VarHandle.acquireFence();
    return addresses;
  }

  /** Ends the table, and returns the bytes of the entries that it held. */
  long free() {
    memory.free(block);
    return entryBytes;
  }

  private Entry entryIfMatch(long slot, int tag, byte[] key) throws Damage {
    if (tagIn(slot) != tag) {
      return null;
    }
    VarHandle.acquireFence();
    Entry entry = segments.entryAt(slot & ADDRESS_MASK);
    return entry.hasKey(key) ? entry : null;
  }

  private void grow() throws IOException {
    Slots.Block old = block;
    block = memory.allocate(2 * slots.capacity());
    LongBuffer larger = block.longs();
    for (int from = 0; from < old.longs().capacity(); from++) {
      long slot = old.longs().get(from);
      if (slot != 0) {
        int at = homeOf(tagIn(slot), larger);
        while (larger.get(at) != 0) {
          at = after(at, larger);
        }
        larger.put(at, slot);
      }
    }
    slots = larger;
    memory.free(old);
  }

  private static long slotOf(int tag, long address) {
    return (long) tag << Segments.ADDRESS_BITS | address & ADDRESS_MASK;
  }

  private static int tagIn(long slot) {
    return (int) (slot >>> Segments.ADDRESS_BITS);
  }

  private static int homeOf(int tag, LongBuffer slots) {
    return (int) ((long) tag * slots.capacity() >>> TAG_BITS);
  }

  private static int after(int at, LongBuffer slots) {
    return at + 1 == slots.capacity() ? 0 : at + 1;
  }
}
