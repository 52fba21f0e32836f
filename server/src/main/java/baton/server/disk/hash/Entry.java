package baton.server.disk.hash;

import baton.engine.state.Change;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A checked copy of one stored key and value. In its file it is the size of its body, the body, and
 * a CRC-32C of both. The body is the key's length with the {@link Form}, the key, and the value.
 */
final class Entry {
  /** The most that an entry takes beyond its key and value. */
  static final int MOST_EXTRA_BYTES = 16;

  private static final int FORM_BITS = 2;
  private static final int MOST_SIZE_BYTES = 4;

  enum Form {
    PLAIN,
    /** Plain, and added to the file's phrasebook. */
    SAMPLE,
    /** The value's length, and then steps that the phrasebook expands. */
    SHORTENED
  }

  private final byte[] bytes;
  private final Phrasebook book;
  private final int form;
  private final int keyStart;
  private final int keyEnd;

  private Entry(byte[] bytes, int bodyStart, Phrasebook book) {
    this.bytes = bytes;
    this.book = book;
    ByteReader body = new ByteReader(bytes, bodyStart, bytes.length - bodyStart);
    int head = (int) body.readUnsigned();
    form = head & (1 << FORM_BITS) - 1;
    keyStart = body.position();
    keyEnd = keyStart + (head >>> FORM_BITS);
  }

  static void write(ByteWriter out, Form form, byte[] key, byte[] value) {
    int start = begin(out, form, key, value.length);
    end(out.writeRaw(value, 0, value.length), start);
  }

  static void writeShortened(ByteWriter out, byte[] key, int valueLength, byte[] steps, int size) {
    int start = begin(out, Form.SHORTENED, key, sizeOfNumber(valueLength) + size);
    end(out.writeUnsigned(valueLength).writeRaw(steps, 0, size), start);
  }

  /** Returns null if there is no sound entry at that position. The file must be little-endian. */
  static Entry read(ByteBuffer file, int position, Phrasebook book) {
    int bodySize = 0;
    int sizeBytes = 0;
    for (int next = -1; next < 0; sizeBytes++) {
      if (sizeBytes == MOST_SIZE_BYTES || position + sizeBytes >= file.limit()) {
        return null;
      }
      next = file.get(position + sizeBytes);
      bodySize |= (next & 0x7F) << 7 * sizeBytes;
    }
    int checkedBytes = sizeBytes + bodySize;
    if (bodySize == 0 || checkedBytes + Integer.BYTES > file.limit() - position) {
      return null;
    }
    byte[] bytes = new byte[checkedBytes];
    file.get(position, bytes);
    boolean isSound = file.getInt(position + checkedBytes) == checksum(bytes, 0, checkedBytes);
    return isSound ? new Entry(bytes, sizeBytes, book) : null;
  }

  int sizeBytes() {
    return bytes.length + Integer.BYTES;
  }

  boolean isSample() {
    return form == Form.SAMPLE.ordinal();
  }

  boolean hasKey(byte[] key) {
    return Arrays.equals(bytes, keyStart, keyEnd, key, 0, key.length);
  }

  byte[] key() {
    return Arrays.copyOfRange(bytes, keyStart, keyEnd);
  }

  byte[] value() {
    if (form != Form.SHORTENED.ordinal()) {
      return Arrays.copyOfRange(bytes, keyEnd, bytes.length);
    }
    ByteReader steps = new ByteReader(bytes, keyEnd, bytes.length - keyEnd);
    int valueLength = (int) steps.readUnsigned();
    return book.expand(steps, keyStart, valueLength);
  }

  Change toChange() {
    return new Change(key(), value());
  }

  private static int begin(ByteWriter out, Form form, byte[] key, int restBytes) {
    int start = out.size();
    int head = key.length << FORM_BITS | form.ordinal();
    out.writeUnsigned(sizeOfNumber(head) + key.length + restBytes);
    out.writeUnsigned(head).writeRaw(key, 0, key.length);
    return start;
  }

  private static void end(ByteWriter out, int start) {
    out.writeInt(checksum(out.array(), start, out.size()));
  }

  private static int sizeOfNumber(int number) {
    return Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(number | 1), 7);
  }

  private static int checksum(byte[] bytes, int start, int end) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, start, end - start);
    return (int) crc.getValue();
  }
}
