package baton.engine.schedule;

import baton.steps.bytes.ByteReader;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * The hash behind the digests that replay compares. It guards against accidents, not attackers. It
 * is logged, so it never changes.
 */
final class Fingerprint {
  private Fingerprint() {}

  static long of(long seed, byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    long hash = HashCommon.murmurHash3(seed) + bytes.length;
    while (in.remaining() >= Long.BYTES) {
      hash = HashCommon.murmurHash3(hash ^ in.readLong());
    }
    long tail = 1;
    while (in.hasMore()) {
      tail = tail << Byte.SIZE | in.readByte();
    }
    return HashCommon.murmurHash3(hash ^ tail);
  }
}
