package baton.engine.state;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;

/**
 * The latest value of each key written between two cuts, in the order of their first writes. Once
 * nothing more is put, any thread may read it.
 *
 * <p>It lives for a second or two, which is just long enough for the collector to copy it, and
 * every worker waits for each one's pauses. So it is a few large arrays, with no object for a key.
 */
final class Layer extends AbstractList<Change> implements RandomAccess {
  private static final int FIRST_BLOCK_BYTES = 1 << 10;
  private static final int BLOCK_BYTES = 128 << 10;

  /** Two lengths, and the room that the writer wants for the second. */
  private static final int MOST_HEADER_BYTES = 16;

  private final List<byte[]> blocks = new ArrayList<>();

  /** For each entry, the number of its block above its offset there. */
  private final LongArrayList addresses;

  /** A key's hash above one more than the number of its entry, or zero. */
  private long[] slots;

  private ByteWriter lastBlock = new ByteWriter(0);

  Layer(int expectedCount) {
    addresses = new LongArrayList(expectedCount);
    slots = new long[Integer.highestOneBit(Math.max(4, expectedCount)) * 4];
  }

  void put(byte[] key, int hash, byte[] value) {
    long address = append(key, value);
    int at = slotOf(key, hash);
    if (slots[at] != 0) {
      addresses.set(entryIn(slots[at]), address);
      return;
    }
    addresses.add(address);
    slots[at] = (long) hash << Integer.SIZE | addresses.size();
    if (2 * addresses.size() > slots.length) {
      grow();
    }
  }

  /** Returns null if there is no such key. */
  byte[] valueOf(byte[] key, int hash) {
    long slot = slots[slotOf(key, hash)];
    if (slot == 0) {
      return null;
    }
    ByteReader entry = open(entryIn(slot));
    entry.skip(entry.readUnsigned());
    return entry.readBytes();
  }

  @Override
  public Change get(int index) {
    ByteReader entry = open(index);
    return new Change(entry.readBytes(), entry.readBytes());
  }

  @Override
  public int size() {
    return addresses.size();
  }

  private long append(byte[] key, byte[] value) {
    int bytes = MOST_HEADER_BYTES + key.length + value.length;
    int capacity = lastBlock.array().length;
    if (capacity - lastBlock.size() < bytes) {
      int usualBytes = Math.clamp(2L * capacity, FIRST_BLOCK_BYTES, BLOCK_BYTES);
      lastBlock = new ByteWriter(bytes > BLOCK_BYTES / 8 ? bytes : Math.max(bytes, usualBytes));
      blocks.add(lastBlock.array());
    }
    long address = (long) (blocks.size() - 1) << Integer.SIZE | lastBlock.size();
    lastBlock.writeBytes(key).writeBytes(value);
    return address;
  }

  /** The slot that holds the key, or else the empty one where it belongs. */
  private int slotOf(byte[] key, int hash) {
    int mask = slots.length - 1;
    int at = hash & mask;
    while (slots[at] != 0 && (hashIn(slots[at]) != hash || !hasKey(entryIn(slots[at]), key))) {
      at = (at + 1) & mask;
    }
    return at;
  }

  private boolean hasKey(int index, byte[] key) {
    ByteReader entry = open(index);
    int start = entry.skip(entry.readUnsigned());
    return Arrays.equals(entry.array(), start, entry.position(), key, 0, key.length);
  }

  private ByteReader open(int index) {
    long address = addresses.getLong(index);
    byte[] block = blocks.get((int) (address >>> Integer.SIZE));
    return new ByteReader(block, (int) address, block.length - (int) address);
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    int mask = slots.length - 1;
    for (long slot : old) {
      if (slot != 0) {
        int at = hashIn(slot) & mask;
        while (slots[at] != 0) {
          at = (at + 1) & mask;
        }
        slots[at] = slot;
      }
    }
  }

  private static int hashIn(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  private static int entryIn(long slot) {
    return (int) slot - 1;
  }
}
