package baton.engine.batch;

import baton.steps.bytes.ByteReader;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Hashes a transaction's outcome, for the digest by which a replay checks that it gives the same
 * results as the first run. It is not cryptographic. Digests are in the log, so the function must
 * never change.
 */
public final class Fingerprint {
  private Fingerprint() {}

  public static long of(long seed, byte[] bytes) {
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
