package baton.engine.state;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Arrays;

/**
 * Compresses a value by removing each repeat of its own key's name, which leaves one byte for each.
 * Such repeats are common: a reply contains its request's ID, and an entity's parts are often named
 * after it.
 *
 * <p>The encoding is, for each repeat, the number of bytes before it and those bytes, and then the
 * rest. The caller records the number of repeats.
 */
final class NameReferences {
  /** The caller can keep the count in four bits. */
  static final int MAX = 15;

  /** A gap takes one byte, which also bounds the search in a large value. */
  private static final int LONGEST_GAP = 255;

  private static final int SHORTEST_NAME = 3;
  private static final long EACH_BYTE = 0x0101010101010101L;

  private NameReferences() {}

  /** Writes the value without its first few bytes, and returns the number of repeats. */
  static int write(Change change, int skippedBytes, ByteWriter out) {
    byte[] bytes = change.array();
    int nameStart = change.nameStart() + 1;
    int nameLength = change.valueStart() - nameStart;
    int from = change.valueStart() + skippedBytes;
    int count = 0;
    for (; count < MAX && nameLength >= SHORTEST_NAME; count++) {
      int last = Math.min(from + LONGEST_GAP, change.end() - nameLength);
      int found = find(bytes, from, last, nameStart, nameLength);
      if (found < 0) {
        break;
      }
      out.writeByte(found - from).writeRaw(bytes, from, found - from);
      from = found + nameLength;
    }
    out.writeRaw(bytes, from, change.end() - from);
    return count;
  }

  /** Writes all but the rest, which the caller copies. The name is a range of some array. */
  static void read(
      ByteReader in, int count, byte[] name, int nameStart, int nameLength, ByteWriter out) {
    for (int i = 0; i < count; i++) {
      int gap = in.readByte();
      out.writeRaw(in.array(), in.skip(gap), gap).writeRaw(name, nameStart, nameLength);
    }
  }

  /**
   * Names mostly differ at the end, so the last byte is tested with the first. The first loop skips
   * eight places at a time, for as long as none of them has both.
   */
  private static int find(byte[] bytes, int from, int last, int nameStart, int length) {
    byte head = bytes[nameStart];
    byte tail = bytes[nameStart + length - 1];
    int at = from;
    for (int end = Math.min(last, bytes.length - length - Long.BYTES);
        at <= end;
        at += Long.BYTES) {
      long differences =
          ((long) HashedKey.LONG.get(bytes, at) ^ (head & 0xFF) * EACH_BYTE)
              | ((long) HashedKey.LONG.get(bytes, at + length - 1) ^ (tail & 0xFF) * EACH_BYTE);
      long zeros = (differences - EACH_BYTE) & ~differences & (EACH_BYTE << 7);
      if (zeros != 0) {
        at += Long.numberOfTrailingZeros(zeros) / Byte.SIZE;
        break;
      }
    }
    for (; at <= last; at++) {
      if (((bytes[at] ^ head) | (bytes[at + length - 1] ^ tail)) == 0
          && Arrays.equals(bytes, at, at + length, bytes, nameStart, nameStart + length)) {
        return at;
      }
    }
    return -1;
  }
}
