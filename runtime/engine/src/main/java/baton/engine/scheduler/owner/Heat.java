package baton.engine.scheduler.owner;

import baton.engine.run.ValueSlot;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * A heuristic: estimates how often each key is used and written, in a table of fixed size. Counts
 * halve about every second. A key takes another's slot only once that one has cooled, so a stream
 * of cold keys does not hide a hot one.
 */
final class Heat {
  private static final int NANOS_IN_A_PERIOD_BITS = 30;
  private static final int MAX_COUNT = 1 << 29;

  /** Each write stops all readers for some round trips, so only so many fit into a period. */
  private static final int MAX_SHARED_WRITES = 32;

  /** Copying this much takes about as long as those round trips. */
  private static final int BYTES_FOR_A_WRITE = 64 << 10;

  private static final int BYTES_OF_A_CHEAP_COPY = 16 << 10;

  // A slot is four numbers.
  private static final int TAG = 0;
  private static final int PERIOD = 1;
  private static final int USES = 2;
  private static final int WRITES = 3;
  private static final int SLOT_LENGTH = 4;

  private final int[] slots;
  private final long[] classUses;
  private final long[] classWrites;
  private int period;

  Heat(int slotBits, int typeCount) {
    classUses = new long[typeCount];
    classWrites = new long[typeCount];
    slots = new int[SLOT_LENGTH << slotBits];
  }

  void advance(long nowNanos) {
    int next = (int) (nowNanos >> NANOS_IN_A_PERIOD_BITS);
    for (int type = 0; next != period && type < classUses.length; type++) {
      classUses[type] /= 2;
      classWrites[type] /= 2;
    }
    period = next;
  }

  int period() {
    return period;
  }

  void count(ValueSlot name, int uses, int writes) {
    if (name.storedOrNull() != ValueSlot.ABSENT) {
      classUses[name.type.number()] += uses;
      classWrites[name.type.number()] += writes;
    }
    int tag = tagOf(name);
    int at = cooled(tag);
    if (slots[at + TAG] != tag) {
      if (slots[at + USES] > uses) {
        return;
      }
      slots[at + TAG] = tag;
      slots[at + USES] = 0;
      slots[at + WRITES] = 0;
    }
    slots[at + USES] = Math.min(MAX_COUNT, slots[at + USES] + uses);
    slots[at + WRITES] = Math.min(MAX_COUNT, slots[at + WRITES] + writes);
  }

  int usesOf(ValueSlot name) {
    return countOf(name, USES);
  }

  int writesOf(ValueSlot name) {
    return countOf(name, WRITES);
  }

  /** Each host must decode its copy and find room for it, so a large object needs more uses. */
  boolean isWorthCopying(ValueSlot name, int sharedUses) {
    return usesOf(name) >= (long) sharedUses * (1 + name.sizeBytes() / BYTES_OF_A_CHEAP_COPY);
  }

  boolean isSeldomWritten(ValueSlot name, int usesForAWrite) {
    int writes = countOf(name, WRITES);
    return writes <= countOf(name, USES) / usesForAWrite
        && writes <= MAX_SHARED_WRITES / (1 + name.sizeBytes() / BYTES_FOR_A_WRITE);
  }

  /** Whether objects of its class hardly ever change once they exist, as in a catalogue. */
  boolean isReferenceData(ValueSlot name, int usesForAWrite) {
    int type = name.type.number();
    return classUses[type] / usesForAWrite / usesForAWrite > classWrites[type];
  }

  int placeOf(ValueSlot name) {
    return slotOf(tagOf(name));
  }

  /** Brings that slot into the processor's cache. The result is of no other use. */
  int prefetch(int slot) {
    return slots[slot];
  }

  private int slotOf(int tag) {
    return SLOT_LENGTH * tag & (slots.length - 1);
  }

  private int countOf(ValueSlot name, int field) {
    int tag = tagOf(name);
    return slots[slotOf(tag) + TAG] == tag ? slots[cooled(tag) + field] : 0;
  }

  private int cooled(int tag) {
    int at = slotOf(tag);
    if (slots[at + PERIOD] != period) {
      int halvings = Math.clamp(Math.abs((long) period - slots[at + PERIOD]), 1, Integer.SIZE - 1);
      slots[at + PERIOD] = period;
      slots[at + USES] >>= halvings;
      slots[at + WRITES] >>= halvings;
    }
    return at;
  }

  /** Keys that collide only share a count. The low bits differ from those that chose the shard. */
  private static int tagOf(ValueSlot name) {
    return (int)
        HashCommon.murmurHash3((long) name.type.number() << Integer.SIZE ^ name.key.hashCode());
  }
}
