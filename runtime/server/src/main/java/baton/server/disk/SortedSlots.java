package baton.server.disk;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** All the slots of one partition in order, with their summaries, as a rebuild finds them. */
record SortedSlots(LongArrayList slots, LongArrayList fingerprints, IntArrayList sizes) {
  SortedSlots() {
    this(new LongArrayList(), new LongArrayList(), new IntArrayList());
  }

  void add(long slot, long fingerprint, int itsSizes) {
    slots.add(slot);
    fingerprints.add(fingerprint);
    sizes.add(IndexSlot.isOfAName(IndexSlot.tagIn(slot)) ? EntrySizes.NONE : itsSizes);
  }

  int size() {
    return slots.size();
  }

  int countWithoutSummary() {
    return (int) sizes.intStream().filter(each -> each == EntrySizes.NONE).count();
  }
}
