package baton.engine.schedule.objects;

import baton.steps.EntityType;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;

/** Slots by class and key, in the order that they were added. Finding one allocates nothing. */
public final class SlotTable {
  /** Clients choose keys, and must not know which collide. No result or order depends on it. */
  private static final long SEED =
      HashCommon.murmurHash3((long) System.identityHashCode(new Object()));

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int LEAST_CAPACITY = 32;

  private final List<Slot> slots = new ArrayList<>();

  /** A key's hash above one more than its place in the list, or zero. */
  private long[] entries = new long[LEAST_CAPACITY];

  /** Returns null if there is none. */
  public Slot find(EntityType type, String key) {
    long entry = entries[indexOf(type, key, hashOf(type, key))];
    return entry == 0 ? null : slots.get((int) entry - 1);
  }

  /** Returns the slot with that name, after adding the one that the function makes if need be. */
  public Slot findOrAdd(EntityType type, String key, BiFunction<EntityType, String, Slot> make) {
    int hash = hashOf(type, key);
    int index = indexOf(type, key, hash);
    return entries[index] != 0
        ? slots.get((int) entries[index] - 1)
        : put(index, hash, make.apply(type, key));
  }

  public Slot add(Slot slot) {
    int hash = hashOf(slot.type, slot.key);
    int index = indexOf(slot.type, slot.key, hash);
    if (entries[index] != 0) {
      throw new IllegalStateException(slot + " is here already");
    }
    return put(index, hash, slot);
  }

  public int size() {
    return slots.size();
  }

  public Slot get(int index) {
    return slots.get(index);
  }

  public List<Slot> inOrder() {
    return Collections.unmodifiableList(slots);
  }

  /** Keeps room for as many as it had, since the next use is likely to be similar. */
  public void clear() {
    if (slots.isEmpty()) {
      return;
    } else if (entries.length > Math.max(LEAST_CAPACITY, 16 * slots.size())) {
      entries = new long[Math.max(LEAST_CAPACITY, 4 * Integer.highestOneBit(slots.size()))];
    } else {
      Arrays.fill(entries, 0);
    }
    slots.clear();
  }

  private Slot put(int index, int hash, Slot slot) {
    slots.add(slot);
    entries[index] = (long) hash << Integer.SIZE | slots.size();
    if (2 * slots.size() > entries.length) {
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
      } else if ((int) (entry >>> Integer.SIZE) == hash) {
        Slot slot = slots.get((int) entry - 1);
        if (slot.type.number() == type.number() && slot.key.equals(key)) {
          return index;
        }
      }
    }
  }

  private void grow() {
    long[] old = entries;
    entries = new long[2 * old.length];
    int mask = entries.length - 1;
    for (long entry : old) {
      if (entry != 0) {
        int index = (int) (entry >>> Integer.SIZE) & mask;
        while (entries[index] != 0) {
          index = (index + 1) & mask;
        }
        entries[index] = entry;
      }
    }
  }

  private static int hashOf(EntityType type, String key) {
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

  /** Both halves of the product are used, so no difference in a key has a known effect. */
  private static long mix(long value) {
    return Math.unsignedMultiplyHigh(value, MULTIPLIER) ^ value * MULTIPLIER;
  }
}
