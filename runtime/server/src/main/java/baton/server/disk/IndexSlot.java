package baton.server.disk;

/**
 * The encoding of one entry of the hash index, which is a long. Its high 24 bits are part of the
 * key's hash (the tag), and the rest are the low bits of the record's address. The tag also
 * determines where in an array the slot belongs (its home), so slots can be moved without reading
 * keys, and a look-up of an absent key seldom reads any. Tags are signed, so that slots, tags and
 * homes all sort alike.
 */
final class IndexSlot {
  /** No tag is zero. */
  static final long EMPTY = 0;

  /** Less than any address. */
  static final long NO_ADDRESS = -1;

  static final int ADDRESS_BITS = 40;

  private static final int TAG_BITS = Long.SIZE - ADDRESS_BITS;
  private static final int FIRST_TAG = -(1 << TAG_BITS) / 2;
  private static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - 1;

  private IndexSlot() {}

  /** The lowest bit says whether the hash is of a name or of a whole key. See {@link KeyTags}. */
  static int tagOf(long hash, boolean isOfAName) {
    int even = tagIn(hash) & ~1;
    return isOfAName ? even + 1 : even == 0 ? 2 : even;
  }

  static boolean isOfAName(int tag) {
    return (tag & 1) != 0;
  }

  static long of(int tag, long address) {
    return (long) tag << ADDRESS_BITS | address & ADDRESS_MASK;
  }

  static int tagIn(long slot) {
    return (int) (slot >> ADDRESS_BITS);
  }

  /**
   * The whole address, or {@link #NO_ADDRESS} if the record lay before the start of the segments.
   * So the slots of deleted and expired keys become invalid by themselves once compaction has
   * passed their records.
   */
  static long addressIn(long slot, long start) {
    long offset = (slot - start) & ADDRESS_MASK;
    return offset < Segments.MAX_BYTES ? start + offset : NO_ADDRESS;
  }

  static int homeOf(int tag, int homeCount) {
    return (int) ((long) (tag - FIRST_TAG) * homeCount >> TAG_BITS);
  }
}
