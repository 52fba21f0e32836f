package baton.server.disk.hash;

import baton.steps.bytes.ByteReader;

/**
 * Sample values of one file, which its other values quote. A stored value spells out its class, its
 * fields and often its own key, so most of it has been said before. No compressor that works on one
 * small value at a time could know that, and one that works on blocks would make every read dear.
 *
 * <p>A shortened value is a run of steps. Each has three bytes that give a count of literal bytes,
 * which follow it, and then the place and length of a quote. One thread adds samples, and others
 * may expand any value that was written before.
 */
final class Phrasebook {
  // The places that a quote can name: the samples, the entry's key, and the value so far.
  static final int KEY_AT = 14 << 10;
  static final int VALUE_AT = KEY_AT + 256;
  static final int PLACES = 1 << 14;

  static final int STEP_BYTES = 3;
  static final int MOST_LITERALS = 15;
  static final int LONGEST_QUOTE = 63;

  private final byte[] samples = new byte[KEY_AT];
  private int size;

  static int step(int literalCount, int place, int quoteLength) {
    return place << 10 | quoteLength << 4 | literalCount;
  }

  int size() {
    return size;
  }

  byte[] samples() {
    return samples;
  }

  void add(byte[] value) {
    System.arraycopy(value, 0, samples, size, value.length);
    size += value.length;
  }

  /** The key is in the same array as they are. */
  byte[] expand(ByteReader steps, int keyStart, int valueLength) {
    byte[] in = steps.array();
    byte[] value = new byte[valueLength];
    int at = steps.position();
    for (int filled = 0; filled < valueLength; ) {
      int step = in[at] & 0xFF | (in[at + 1] & 0xFF) << 8 | (in[at + 2] & 0xFF) << 16;
      int literalCount = step & MOST_LITERALS;
      int quoteLength = step >>> 4 & LONGEST_QUOTE;
      int place = step >>> 10;
      System.arraycopy(in, at + STEP_BYTES, value, filled, literalCount);
      at += STEP_BYTES + literalCount;
      filled += literalCount;
      if (place < KEY_AT) {
        System.arraycopy(samples, place, value, filled, quoteLength);
      } else if (place < VALUE_AT) {
        System.arraycopy(in, keyStart + place - KEY_AT, value, filled, quoteLength);
      } else {
        System.arraycopy(value, place - VALUE_AT, value, filled, quoteLength);
      }
      filled += quoteLength;
    }
    return value;
  }
}
