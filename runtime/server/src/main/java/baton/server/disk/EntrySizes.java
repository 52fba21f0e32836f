package baton.server.disk;

/**
 * The two sizes of a small entry that has a record to itself, in an int. With the fingerprint of
 * its key they are its <em>summary</em>, which lets a merge replace it without reading it.
 */
final class EntrySizes {
  /** For an entry that has no summary. */
  static final int NONE = -1;

  /** The room of a replaced entry counts as free only at the next merge, so it must be little. */
  private static final int MAX_LIVE_BYTES = 1 << 10;

  private EntrySizes() {}

  static int of(StoreEntry entry) {
    return of(entry.liveBytes(), entry.change().lastingBytes(), entry.isInBlock());
  }

  /** An entry that may expire has none, since compaction drops it without leaving a newer slot. */
  static int of(int liveBytes, int lastingBytes, boolean isInBlock) {
    boolean mayExpire = liveBytes > 0 && lastingBytes == 0;
    return isInBlock
            || mayExpire
            || liveBytes > MAX_LIVE_BYTES
            || lastingBytes > Character.MAX_VALUE
        ? NONE
        : liveBytes << Character.SIZE | lastingBytes;
  }

  static int liveBytesIn(int sizes) {
    return sizes >>> Character.SIZE;
  }

  static int lastingBytesIn(int sizes) {
    return (char) sizes;
  }
}
