package baton.steps.bytes;

import java.util.Arrays;

/** Reads what a {@link ByteWriter} wrote, and throws {@link MalformedBytes} at anything else. */
public final class ByteReader {
  private final byte[] bytes;
  private final int end;
  private int position;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    position = offset;
    end = offset + length;
  }

  public byte[] array() {
    return bytes;
  }

  public int position() {
    return position;
  }

  public int remaining() {
    return end - position;
  }

  public boolean hasMore() {
    return position < end;
  }

  /** Moves past that many bytes, and returns where in the array they begin. */
  public int skip(long length) {
    if (length < 0 || length > remaining()) {
      throw new MalformedBytes("wanted " + length + " bytes but " + remaining() + " are left");
    }
    int start = position;
    position += (int) length;
    return start;
  }

  /** From 0 to 255. */
  public int readByte() {
    return bytes[skip(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readInt() {
    return (int) ByteWriter.INT.get(bytes, skip(Integer.BYTES));
  }

  public long readLong() {
    return (long) ByteWriter.LONG.get(bytes, skip(Long.BYTES));
  }

  /** Moves past the next byte if it has this value. */
  public boolean skipIf(int value) {
    boolean matches = position < end && bytes[position] == (byte) value;
    position += matches ? 1 : 0;
    return matches;
  }

  /** Moves past the next bytes if they are these. */
  public boolean skipIf(byte[] expected) {
    if (expected.length > remaining()) {
      return false;
    }
    // They are mostly too few for Arrays.equals to pay for its call.
    for (int i = 0; i < expected.length; i++) {
      if (bytes[position + i] != expected[i]) {
        return false;
      }
    }
    position += expected.length;
    return true;
  }

  /** Goes back, or forward, to a position that it has been at. */
  public void moveTo(int earlierPosition) {
    position = earlierPosition;
  }

  public long readUnsigned() {
    return position < end && bytes[position] >= 0 ? bytes[position++] : readLongUnsigned();
  }

  private long readLongUnsigned() {
    long value = 0;
    int at = position;
    for (int shift = 0; shift < Long.SIZE && at < end; shift += 7) {
      int next = bytes[at++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        position = at;
        return value;
      }
    }
    throw new MalformedBytes("a number is cut short, or over ten bytes long");
  }

  /** An unsigned number that must be below the bound. */
  public int readBelow(int bound) {
    long value = readUnsigned();
    if (value < 0 || value >= bound) {
      throw new MalformedBytes(value + " is not below " + bound);
    }
    return (int) value;
  }

  /** A number of items that take at least a byte each, so it is safe to allocate by. */
  public int readCount() {
    return readBelow(remaining());
  }

  public long readSigned() {
    long folded = readUnsigned();
    return (folded >>> 1) ^ -(folded & 1);
  }

  public byte[] readBytes() {
    int start = skip(readUnsigned());
    return Arrays.copyOfRange(bytes, start, position);
  }

  @SuppressWarnings("deprecation") // Unlike the one with a charset, it is small enough to inline.
  public String readString() {
    long header = readUnsigned();
    if ((header & 1) == 0) {
      int start = skip(header >>> 1);
      return new String(bytes, 0, start, position - start);
    }
    return readWideString(header);
  }

  public void skipString() {
    long header = readUnsigned();
    skip((header & 1) == 0 ? header >>> 1 : header - 1);
  }

  private String readWideString(long header) {
    int start = skip(header - 1);
    char[] characters = new char[(position - start) / 2];
    for (int i = 0; i < characters.length; i++) {
      characters[i] = (char) ((bytes[start + 2 * i] & 0xFF) | bytes[start + 2 * i + 1] << 8);
    }
    return new String(characters);
  }
}
