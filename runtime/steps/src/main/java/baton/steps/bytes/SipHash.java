package baton.steps.bytes;

/**
 * SipHash-2-4. Whoever lacks the key can neither predict a hash nor find two inputs with the same
 * one. Its results are logged and stored, so it never changes.
 */
public final class SipHash {
  private long v0;
  private long v1;
  private long v2;
  private long v3;

  public SipHash(long keyLow, long keyHigh) {
    v0 = keyLow ^ 0x736f6d6570736575L;
    v1 = keyHigh ^ 0x646f72616e646f6dL;
    v2 = keyLow ^ 0x6c7967656e657261L;
    v3 = keyHigh ^ 0x7465646279746573L;
  }

  public static long of(long keyLow, long keyHigh, byte[] bytes) {
    SipHash hash = new SipHash(keyLow, keyHigh);
    ByteReader in = new ByteReader(bytes);
    while (in.remaining() >= Long.BYTES) {
      hash.absorb(in.readLong());
    }
    long lastWord = (long) bytes.length << 56;
    for (int shift = 0; in.hasMore(); shift += Byte.SIZE) {
      lastWord |= (in.readByte() & 0xFFL) << shift;
    }
    return hash.finish(lastWord);
  }

  public void absorb(long word) {
    v3 ^= word;
    mix();
    mix();
    v0 ^= word;
  }

  /** The last word must tell the input's length. The hash cannot be used afterwards. */
  public long finish(long lastWord) {
    absorb(lastWord);
    v2 ^= 0xFF;
    for (int round = 0; round < 4; round++) {
      mix();
    }
    return v0 ^ v1 ^ v2 ^ v3;
  }

  private void mix() {
    v0 += v1;
    v1 = Long.rotateLeft(v1, 13) ^ v0;
    v0 = Long.rotateLeft(v0, 32);
    v2 += v3;
    v3 = Long.rotateLeft(v3, 16) ^ v2;
    v0 += v3;
    v3 = Long.rotateLeft(v3, 21) ^ v0;
    v2 += v1;
    v1 = Long.rotateLeft(v1, 17) ^ v2;
    v2 = Long.rotateLeft(v2, 32);
  }
}
