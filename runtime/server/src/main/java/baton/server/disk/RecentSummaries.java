package baton.server.disk;

import java.util.BitSet;

/**
 * The summaries of a table's recent slots, by their places. Only the thread that may change the
 * table uses it.
 *
 * <p>A slot is <em>blind</em> if it was added without a look at the older slots. It stays so when
 * its key is written again, until a merge finds out what it has replaced.
 */
final class RecentSummaries {
  static final int HEAP_BYTES_FOR_A_SLOT = Long.BYTES + Integer.BYTES;
  static final int NO_PLACE = -1;

  private final long[] slots;
  private final long[] fingerprints;
  private final int[] sizes;
  private final BitSet blind = new BitSet();

  /** Takes the table's array, which is empty. */
  RecentSummaries(long[] slots) {
    this.slots = slots;
    fingerprints = new long[slots.length];
    sizes = new int[slots.length];
  }

  /** For the array as a merge leaves it: the same one emptied, or a new one. */
  RecentSummaries renewedFor(long[] emptySlots) {
    blind.clear();
    return emptySlots == slots ? this : new RecentSummaries(emptySlots);
  }

  /** Call it whenever a slot is put in that place. */
  void set(int place, long fingerprint, int itsSizes) {
    fingerprints[place] = fingerprint;
    sizes[place] = itsSizes;
  }

  void markBlind(int place) {
    blind.set(place);
  }

  boolean hasBlindSlots() {
    return !blind.isEmpty();
  }

  /** The place of that key's blind slot, or {@link #NO_PLACE}. */
  int blindPlaceOf(int tag, long fingerprint) {
    for (int at = IndexSlot.homeOf(tag, slots.length);
        slots[at] != IndexSlot.EMPTY;
        at = IndexTable.after(slots, at)) {
      if (IndexSlot.tagIn(slots[at]) == tag && blind.get(at) && fingerprints[at] == fingerprint) {
        return at;
      }
    }
    return NO_PLACE;
  }

  /** The slot must be there. Only one without a summary can be there twice. */
  int placeOf(long slot) {
    int at = IndexSlot.homeOf(IndexSlot.tagIn(slot), slots.length);
    while (slots[at] != slot) {
      at = IndexTable.after(slots, at);
    }
    return at;
  }

  long fingerprintAt(int place) {
    return fingerprints[place];
  }

  int sizesAt(int place) {
    return sizes[place];
  }

  int countWithoutSummary() {
    int count = 0;
    for (int at = 0; at < slots.length; at++) {
      count += slots[at] != IndexSlot.EMPTY && sizes[at] == EntrySizes.NONE ? 1 : 0;
    }
    return count;
  }
}
