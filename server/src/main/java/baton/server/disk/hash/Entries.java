package baton.server.disk.hash;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** The stored form of an entry: a CRC-32C of the rest, two lengths, the key and the value. */
final class Entries {
  static final int HEADER_BYTES = 12;
  private static final int KEY_LENGTH_AT = 4;
  private static final int VALUE_LENGTH_AT = 8;

  private Entries() {}

  static int size(byte[] key, byte[] value) {
    return HEADER_BYTES + key.length + value.length;
  }

  /** {@code out} must have an array. */
  static void put(ByteBuffer out, byte[] key, byte[] value) {
    int start = out.position();
    out.putInt(0).putInt(key.length).putInt(value.length).put(key).put(value);
    out.putInt(start, checksum(out.array(), start, out.position()));
  }

  /** A copy of the entry at that position, or null if there is no sound one. */
  static byte[] copy(ByteBuffer file, int position) {
    if (position > file.limit() - HEADER_BYTES) {
      return null;
    }
    int keyLength = file.getInt(position + KEY_LENGTH_AT);
    int valueLength = file.getInt(position + VALUE_LENGTH_AT);
    long size = (long) HEADER_BYTES + keyLength + valueLength;
    if (keyLength < 0 || valueLength < 0 || size > file.limit() - position) {
      return null;
    }
    byte[] entry = new byte[(int) size];
    file.get(position, entry);
    return file.getInt(position) == checksum(entry, 0, entry.length) ? entry : null;
  }

  static boolean hasKey(byte[] entry, byte[] key) {
    return Arrays.equals(entry, HEADER_BYTES, valueStart(entry), key, 0, key.length);
  }

  static byte[] key(byte[] entry) {
    return Arrays.copyOfRange(entry, HEADER_BYTES, valueStart(entry));
  }

  static byte[] value(byte[] entry) {
    return Arrays.copyOfRange(entry, valueStart(entry), entry.length);
  }

  private static int valueStart(byte[] entry) {
    return HEADER_BYTES + ByteBuffer.wrap(entry).getInt(KEY_LENGTH_AT);
  }

  private static int checksum(byte[] bytes, int start, int end) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, start + KEY_LENGTH_AT, end - start - KEY_LENGTH_AT);
    return (int) crc.getValue();
  }
}
