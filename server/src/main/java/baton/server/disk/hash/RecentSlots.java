package baton.server.disk.hash;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Slots on the heap, with linear probing. A bare array saves each lookup a miss in the cache. */
final class RecentSlots {
  private RecentSlots() {}

  static int homeOf(long[] slots, int tag) {
    return Slot.homeOf(tag, slots.length);
  }

  static int after(long[] slots, int at) {
    return at + 1 == slots.length ? 0 : at + 1;
  }

  /** Returns {@link Slot#EMPTY} if there is none. */
  static long firstWith(long[] slots, int tag) {
    int at = homeOf(slots, tag);
    long slot;
    while ((slot = slots[at]) != Slot.EMPTY && Slot.tagIn(slot) != tag) {
      at = after(slots, at);
    }
    return slot;
  }

  /** The old slot has the same tag, or is {@link Slot#EMPTY}. */
  static void replace(long[] slots, long oldSlot, long newSlot) {
    int at = homeOf(slots, Slot.tagIn(newSlot));
    while (slots[at] != oldSlot) {
      at = after(slots, at);
    }
    slots[at] = newSlot;
  }

  static long[] doubled(long[] slots) {
    long[] larger = new long[2 * slots.length];
    for (long slot : slots) {
      if (slot != Slot.EMPTY) {
        replace(larger, Slot.EMPTY, slot);
      }
    }
    return larger;
  }

  static long[] sortedBetween(long[] slots, int fromTag, int toTag) {
    int at = homeOf(slots, fromTag);
    int homeSteps = homeOf(slots, toTag - 1) - at;
    LongArrayList found = new LongArrayList(homeSteps);
    for (int step = 0;
        step < slots.length && (step < homeSteps || slots[at] != Slot.EMPTY);
        step++, at = after(slots, at)) {
      if (Slot.isBetween(slots[at], fromTag, toTag)) {
        found.add(slots[at]);
      }
    }
    long[] sorted = found.toLongArray();
    Arrays.sort(sorted);
    return sorted;
  }
}
