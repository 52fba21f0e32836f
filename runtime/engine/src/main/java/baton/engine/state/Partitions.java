package baton.engine.state;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Spreads keys over a fixed number of partitions. Stored data depends on it, so it never changes.
 */
public final class Partitions {
  public static final int COUNT = 4096;

  private Partitions() {}

  /**
   * The class plays no part, so entities that share a key, and the record of a request with that
   * ID, are always on one worker.
   */
  public static int of(String key) {
    return ofHash(key.hashCode());
  }

  /** The same for a key that is given as Latin-1. */
  static int of(byte[] bytes, int from, int length) {
    return ofHash(extendHash(0, bytes, from, length));
  }

  /** {@link String#hashCode} of a text with that hash, followed by these characters. */
  static int extendHash(int hash, byte[] bytes, int from, int length) {
    int extended = hash;
    for (int at = from; at < from + length; at++) {
      extended = 31 * extended + (bytes[at] & 0xFF);
    }
    return extended;
  }

  static int ofHash(int hash) {
    return HashCommon.murmurHash3(hash) & (COUNT - 1);
  }
}
