package baton.server.disk.hash;

/**
 * A slot is a long: a tag, which is 24 bits of a key's hash, above the address of its entry. The
 * tag also chooses the slot's home in an array, so moving slots reads no keys, and a miss seldom
 * reads any. Tags are signed, so that slots, tags and homes all sort alike.
 */
final class Slot {
  /** No tag is zero. */
  static final long EMPTY = 0;

  private static final int TAG_BITS = Long.SIZE - Segments.ADDRESS_BITS;

  static final int TAG_COUNT = 1 << TAG_BITS;
  static final int FIRST_TAG = -TAG_COUNT / 2;
  static final int END_TAG = TAG_COUNT / 2;
  static final long ADDRESS_MASK = (1L << Segments.ADDRESS_BITS) - 1;

  private Slot() {}

  static long of(int tag, long address) {
    return (long) tag << Segments.ADDRESS_BITS | address & ADDRESS_MASK;
  }

  static int tagIn(long slot) {
    return (int) (slot >> Segments.ADDRESS_BITS);
  }

  static long addressIn(long slot) {
    return slot & ADDRESS_MASK;
  }

  static boolean isBetween(long slot, int fromTag, int toTag) {
    return slot != EMPTY && tagIn(slot) >= fromTag && tagIn(slot) < toTag;
  }

  static int homeOf(int tag, int homeCount) {
    return (int) ((long) (tag - FIRST_TAG) * homeCount >> TAG_BITS);
  }
}
