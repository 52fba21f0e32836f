package baton.engine.state;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;

/**
 * One layer of the {@link Overlay}: a hash table with the latest change to each key between two
 * snapshots, in the order in which the keys first changed. Once nothing more is put, any thread may
 * read it.
 *
 * <p>It lives for a second or two, which is long enough for the garbage collector to copy it, and a
 * pause on one worker delays all. So it is a few large arrays, with no object for each key.
 */
final class OverlayLayer extends AbstractList<Change> implements RandomAccess {
  private static final int FIRST_PAGE_BYTES = 1 << 10;
  private static final int PAGE_BYTES = 128 << 10;
  private static final int MAX_WAITING = 64;
  private static final int USUAL_KEY_BYTES = 32;

  private final List<byte[]> pages = new ArrayList<>();

  /** For each change, its page's number in the high 32 bits and its offset there in the low. */
  private final LongArrayList addresses;

  /**
   * An entry has half of a key's hash in the high 32 bits and its change's number plus one in the
   * low, or is zero.
   */
  private long[] slots;

  private ByteWriter lastPage = new ByteWriter(0);

  // The changes that have been put, but have no slots yet.
  private final long[] waitingAddresses = new long[MAX_WAITING];
  private final int[] waitingHashes = new int[MAX_WAITING];
  private int waitingCount;

  /** Written only so that the JIT compiler cannot remove the reads that prefetch. */
  @SuppressWarnings("unused")
  private long prefetched;

  /** What had been put into it when it was cut. */
  long cutBytes;

  OverlayLayer(int expectedCount) {
    addresses = new LongArrayList(expectedCount);
    slots = new long[Integer.highestOneBit(Math.max(4, expectedCount)) * 4];
  }

  /** A null value deletes the key. Only {@link #index} adds the change to this list. */
  void put(HashedKey key, byte[] value) {
    waitingAddresses[waitingCount] = append(key.bytes(), value);
    waitingHashes[waitingCount++] = (int) key.hash();
    if (waitingCount == MAX_WAITING) {
      index();
    }
  }

  /** Gives slots to the latest changes, in one go so that their cache misses overlap. */
  void index() {
    long sum = 0;
    for (int i = 0; i < waitingCount; i++) {
      sum += slots[waitingHashes[i] & (slots.length - 1)];
    }
    prefetched = sum;
    for (int i = 0; i < waitingCount; i++) {
      index(waitingAddresses[i], waitingHashes[i]);
    }
    waitingCount = 0;
  }

  /** Returns null if the key did not change. */
  Change changeTo(HashedKey key) {
    int hash = (int) key.hash();
    if (isWaiting(hash)) {
      index();
    }
    int mask = slots.length - 1;
    for (int at = hash & mask; slots[at] != 0; at = (at + 1) & mask) {
      if (hashIn(slots[at]) == hash) {
        Change change = get(numberIn(slots[at]));
        if (change.hasKey(key.bytes())) {
          return change;
        }
      }
    }
    return null;
  }

  /** Brings the key's slot into the processor's cache. The result is of no other use. */
  long prefetch(HashedKey key) {
    return slots[(int) key.hash() & (slots.length - 1)];
  }

  /** Likewise for the keys of those changes. */
  void prefetch(IntList indexes) {
    long sum = 0;
    for (int i = 0; i < indexes.size(); i++) {
      long address = addresses.getLong(indexes.getInt(i));
      byte[] page = pages.get((int) (address >>> Integer.SIZE));
      sum += page[(int) address] + page[Math.min((int) address + USUAL_KEY_BYTES, page.length - 1)];
    }
    prefetched = sum;
  }

  @Override
  public Change get(int index) {
    return changeAt(addresses.getLong(index));
  }

  @Override
  public int size() {
    return addresses.size();
  }

  /** Reads come between writes, and would leave few misses to overlap if each indexed them. */
  private boolean isWaiting(int hash) {
    for (int i = 0; i < waitingCount; i++) {
      if (waitingHashes[i] == hash) {
        return true;
      }
    }
    return false;
  }

  private long append(byte[] key, byte[] value) {
    int bytes = Change.MAX_EXTRA_BYTES + key.length + (value == null ? 0 : value.length);
    int capacity = lastPage.array().length;
    if (capacity - lastPage.size() < bytes) {
      int usualBytes = Math.clamp(2L * capacity, FIRST_PAGE_BYTES, PAGE_BYTES);
      lastPage = new ByteWriter(bytes > PAGE_BYTES / 8 ? bytes : Math.max(bytes, usualBytes));
      pages.add(lastPage.array());
    }
    long address = (long) (pages.size() - 1) << Integer.SIZE | lastPage.size();
    Change.write(lastPage, key, value);
    return address;
  }

  private void index(long address, int hash) {
    int mask = slots.length - 1;
    int at = hash & mask;
    for (; slots[at] != 0; at = (at + 1) & mask) {
      if (hashIn(slots[at]) == hash && get(numberIn(slots[at])).hasKeyOf(changeAt(address))) {
        addresses.set(numberIn(slots[at]), address);
        return;
      }
    }
    addresses.add(address);
    slots[at] = (long) hash << Integer.SIZE | addresses.size();
    if (2 * addresses.size() > slots.length) {
      grow();
    }
  }

  private Change changeAt(long address) {
    byte[] page = pages.get((int) (address >>> Integer.SIZE));
    return new Change(new ByteReader(page, (int) address, page.length - (int) address));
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

  private static int numberIn(long slot) {
    return (int) slot - 1;
  }
}
