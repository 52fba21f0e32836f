package baton.server.disk.hash;

import java.util.List;

/**
 * Brings a few keys into the processor's cache. Finding one misses the cache in its table, and then
 * in its file. Short loops that do nothing else let the misses of many keys overlap.
 *
 * @param tags each key's, in its table
 * @param firstSlots see {@link Table#firstWith}
 */
@SuppressWarnings("ArrayRecordComponent")
record Lookups(int[] tags, long[] firstSlots) {
  /** Many more would push the first ones' pages out of the translation buffer again. */
  static final int MOST_KEYS = 64;

  /** Keeps the compiler from dropping the reads. */
  @SuppressWarnings("unused")
  private static long touched;

  /** A table is null where the partition is empty. */
  static Lookups of(List<byte[]> keys, Table[] tables, Segments segments) throws Damage {
    int[] tags = new int[tables.length];
    for (int i = 0; i < tags.length; i++) {
      tags[i] = tables[i] == null ? 0 : tables[i].tagOf(keys.get(i));
    }
    long sum = 0;
    for (int i = 0; i < tags.length; i++) {
      sum += tables[i] == null ? 0 : tables[i].touch(tags[i]);
    }
    touched = sum;
    long[] slots = new long[tags.length];
    for (int i = 0; i < tags.length; i++) {
      slots[i] = tables[i] == null ? Slot.EMPTY : tables[i].firstWith(tags[i]);
    }
    touchEntries(segments, slots, 0, slots.length);
    return new Lookups(tags, slots);
  }

  static void touchEntries(Segments segments, long[] slots, int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += slots[i] == Slot.EMPTY ? 0 : segments.touch(Slot.addressIn(slots[i]));
    }
    touched = sum;
  }
}
