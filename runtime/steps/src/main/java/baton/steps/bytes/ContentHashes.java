package baton.steps.bytes;

/**
 * The 64-bit hash functions of an entity's content. They are not cryptographic. Their results are
 * in the log, so they must never change.
 */
public final class ContentHashes {
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  private ContentHashes() {}

  /** Of an ordered pair. With either number fixed, it maps no two of the other to one hash. */
  public static long of(long first, long second) {
    long mixed = first * GOLDEN + second;
    mixed = (mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L;
    mixed = (mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L;
    return mixed ^ mixed >>> 32;
  }

  public static long of(long seed, byte[] bytes, int offset, int length) {
    long hash = of(seed, length);
    int at = offset;
    for (int last = offset + length - Long.BYTES; at <= last; at += Long.BYTES) {
      hash = Long.rotateLeft((hash ^ (long) ByteWriter.LONG.get(bytes, at)) * GOLDEN, 29) * 5;
    }
    long tail = 0;
    for (; at < offset + length; at++) {
      tail = tail << Byte.SIZE | (bytes[at] & 0xFF);
    }
    return of(hash, tail);
  }

  public static long of(long seed, ByteWriter written) {
    return of(seed, written.array(), 0, written.size());
  }
}
