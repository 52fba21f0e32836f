package baton.engine.run;

import baton.abi.EntityType;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;

/**
 * A hash table of slots by class and key, which keeps their order of insertion. It uses open
 * addressing, and a look-up allocates nothing.
 */
public final class SlotTable<S extends ValueSlot> {
  /**
   * The hash is seeded, so that clients cannot choose keys that collide. No result or order depends
   * on the seed.
   */
  private static final long SEED =
      HashCommon.murmurHash3((long) System.identityHashCode(new Object()));

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int MIN_CAPACITY = 32;

  private S[] slots = newArray(MIN_CAPACITY / 2);
  private int size;

  /**
   * An entry has a key's hash in the high 32 bits and its index in {@code slots} plus one in the
   * low, or is zero.
   */
  private long[] entries = new long[MIN_CAPACITY];

  /** Returns null if there is none. */
  public S find(EntityType type, String key) {
    return find(type, key, hashOf(type, key));
  }

  /** The same, given the name's {@link #hashOf}. */
  public S find(EntityType type, String key, int hash) {
    long entry = entries[indexOf(type, key, hash)];
    return entry == 0 ? null : slots[(int) entry - 1];
  }

  /** Returns the slot with that name, after adding the one that the function makes if need be. */
  public S findOrAdd(EntityType type, String key, BiFunction<EntityType, String, S> make) {
    int hash = hashOf(type, key);
    int index = indexOf(type, key, hash);
    return entries[index] != 0
        ? slots[(int) entries[index] - 1]
        : put(index, hash, make.apply(type, key));
  }

  public S add(S slot) {
    return add(slot, hashOf(slot.type, slot.key));
  }

  public S add(S slot, int hash) {
    int index = indexOf(slot.type, slot.key, hash);
    if (entries[index] != 0) {
      throw new IllegalStateException(slot + " is here already");
    }
    return put(index, hash, slot);
  }

  /** Brings a name's entry into the processor's cache. The result is of no other use. */
  public long prefetch(int hash) {
    return entries[hash & (entries.length - 1)];
  }

  /** Returns a slot whose name has that hash, or null. It does not touch the slot. */
  S anyWith(int hash) {
    int mask = entries.length - 1;
    for (int index = hash & mask; entries[index] != 0; index = (index + 1) & mask) {
      if (hashIn(entries[index]) == hash) {
        return slots[(int) entries[index] - 1];
      }
    }
    return null;
  }

  /** Removes a slot. The last slot takes its place in the order. Returns null if there was none. */
  public S remove(EntityType type, String key) {
    int index = indexOf(type, key, hashOf(type, key));
    if (entries[index] == 0) {
      return null;
    }
    int place = (int) entries[index] - 1;
    S removed = slots[place];
    closeGap(index);
    S last = slots[--size];
    if (last != removed) {
      entries[indexOf(last.type, last.key, hashOf(last.type, last.key))] -= size - place;
      slots[place] = last;
    }
    slots[size] = null;
    return removed;
  }

  public int size() {
    return size;
  }

  public S get(int index) {
    return slots[Objects.checkIndex(index, size)];
  }

  /** A view, which is good until the table changes. */
  public List<S> inOrder() {
    return Arrays.asList(slots).subList(0, size);
  }

  /** Keeps room for as many as it had, since the next use is likely to be similar. */
  public void clear() {
    if (size == 0) {
      return;
    } else if (entries.length > Math.max(MIN_CAPACITY, 16 * size)) {
      entries = new long[Math.max(MIN_CAPACITY, 4 * Integer.highestOneBit(size))];
      slots = newArray(entries.length / 2);
    } else {
      Arrays.fill(entries, 0);
      Arrays.fill(slots, 0, size, null);
    }
    size = 0;
  }

  public static int hashOf(EntityType type, String key) {
    int length = key.length();
    long hash = SEED + ((long) type.number() << Integer.SIZE) + length;
    int at = 0;
    for (; at + 4 <= length; at += 4) {
      long word =
          key.charAt(at)
              | (long) key.charAt(at + 1) << 16
              | (long) key.charAt(at + 2) << 32
              | (long) key.charAt(at + 3) << 48;
      hash = mix(hash ^ word);
    }
    long rest = 0;
    for (; at < length; at++) {
      rest = rest << Character.SIZE | key.charAt(at);
    }
    return (int) mix(mix(hash ^ rest));
  }

  /** The array never leaves this class, except behind a list. */
  @SuppressWarnings("unchecked")
  private S[] newArray(int length) {
    return (S[]) new ValueSlot[length];
  }

  private S put(int index, int hash, S slot) {
    slots[size++] = slot;
    entries[index] = (long) hash << Integer.SIZE | size;
    if (size == slots.length) {
      grow();
    }
    return slot;
  }

  /** The entry that has the name, or else the empty one where it belongs. */
  private int indexOf(EntityType type, String key, int hash) {
    int mask = entries.length - 1;
    for (int index = hash & mask; ; index = (index + 1) & mask) {
      long entry = entries[index];
      if (entry == 0) {
        return index;
      } else if (hashIn(entry) == hash) {
        S slot = slots[(int) entry - 1];
        if (slot.type.number() == type.number() && slot.key.equals(key)) {
          return index;
        }
      }
    }
  }

  /** Moves later entries back, so that none is cut off from the place where its search begins. */
  private void closeGap(int emptied) {
    int mask = entries.length - 1;
    int gap = emptied;
    for (int index = (gap + 1) & mask; entries[index] != 0; index = (index + 1) & mask) {
      if (((index - hashIn(entries[index])) & mask) >= ((index - gap) & mask)) {
        entries[gap] = entries[index];
        gap = index;
      }
    }
    entries[gap] = 0;
  }

  private void grow() {
    long[] old = entries;
    entries = new long[2 * old.length];
    slots = Arrays.copyOf(slots, entries.length / 2);
    int mask = entries.length - 1;
    for (long entry : old) {
      if (entry != 0) {
        int index = hashIn(entry) & mask;
        while (entries[index] != 0) {
          index = (index + 1) & mask;
        }
        entries[index] = entry;
      }
    }
  }

  private static int hashIn(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  /** Both halves of the product are used, so no difference in a key has a known effect. */
  private static long mix(long value) {
    return Math.unsignedMultiplyHigh(value, MULTIPLIER) ^ value * MULTIPLIER;
  }
}
