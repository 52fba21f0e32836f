package baton.server.disk.hash;

import java.util.List;

/**
 * Brings a few keys into the processor's cache. Finding one misses the cache twice, in its table
 * and in its file. Short loops that do nothing else let the misses of many keys overlap.
 */
final class Lookups {
  /** Many more would push the first ones' pages out of the translation buffer again. */
  static final int MOST_KEYS = 64;

  /** Keeps the compiler from dropping the reads. */
  @SuppressWarnings("unused")
  private static long touched;

  private Lookups() {}

  /** Returns each key's tag in its table. A table is null where the partition is empty. */
  static int[] prepare(List<byte[]> keys, Table[] tables, Segments segments) {
    int[] tags = new int[tables.length];
    for (int i = 0; i < tags.length; i++) {
      tags[i] = tables[i] == null ? 0 : tables[i].tagOf(keys.get(i));
    }
    if (tags.length > 1) {
      long sum = 0;
      for (int i = 0; i < tags.length; i++) {
        sum += tables[i] == null ? 0 : tables[i].touch(tags[i]);
      }
      touched = sum;
      long[] addresses = new long[tags.length];
      for (int i = 0; i < tags.length; i++) {
        addresses[i] = tables[i] == null ? Table.NOWHERE : tables[i].likelyAddress(tags[i]);
      }
      touch(segments, addresses, 0, addresses.length);
    }
    return tags;
  }

  static void touch(Segments segments, long[] addresses, int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += addresses[i] == Table.NOWHERE ? 0 : segments.touch(addresses[i]);
    }
    touched = sum;
  }
}
