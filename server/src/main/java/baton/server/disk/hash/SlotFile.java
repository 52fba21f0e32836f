package baton.server.disk.hash;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;

/**
 * Slots in order, each at its home or soon after, in a nameless mapped file that the system can
 * page out. The last place is empty. It is written only once, because whenever the system saves a
 * page that was changed through a mapping, it interrupts every reader.
 *
 * @param leastAddress where the entries began when it was written
 * @param arena null for {@link #NONE}
 */
record SlotFile(LongBuffer slots, int homeCount, long leastAddress, Arena arena) {
  /** Of the same class as a mapped one, so that the compiler meets only one. */
  static final SlotFile NONE =
      new SlotFile(longsIn(ByteBuffer.allocateDirect(Long.BYTES)), 1, 0, null);

  static LongBuffer longsIn(ByteBuffer bytes) {
    return bytes.asReadOnlyBuffer().order(ByteOrder.nativeOrder()).asLongBuffer();
  }

  int homeOf(int tag) {
    return Slot.homeOf(tag, homeCount);
  }

  /** Where the slots with that tag begin, if there are any. */
  int placeOf(int tag) {
    int at = homeOf(tag);
    long slot;
    while ((slot = slots.get(at)) != Slot.EMPTY && Slot.tagIn(slot) < tag) {
      at++;
    }
    return at;
  }

  /** A slot has only the low bits, which come round again long after its entry has been dropped. */
  long wholeAddressIn(long slot) {
    return leastAddress + Slot.addressIn(slot - leastAddress);
  }

  /** Copies the slots of as many places as fit, without the gaps, and returns how many. */
  int copy(int fromPlace, int toPlace, long[] into) {
    int placeCount = Math.min(into.length, toPlace - fromPlace);
    slots.get(fromPlace, into, 0, placeCount);
    int count = 0;
    for (int i = 0; i < placeCount; i++) {
      long slot = into[i];
      into[count] = slot;
      count += Long.signum(slot) & 1; // A branch would often be mispredicted.
    }
    return count;
  }

  /** A reader that is still at it gets an {@link IllegalStateException}. */
  void free() {
    if (arena != null) {
      arena.close();
    }
  }
}
