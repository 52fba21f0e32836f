package baton.steps.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing buffer for every binary format. {@link ByteReader} reads what it writes. */
public final class ByteWriter {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int USUAL_CAPACITY_BYTES = 256;
  private static final int MAX_IDLE_BYTES = 1 << 20;

  private byte[] bytes;
  private int size;

  public ByteWriter() {
    this(USUAL_CAPACITY_BYTES);
  }

  public ByteWriter(int capacityBytes) {
    bytes = new byte[capacityBytes];
  }

  public int size() {
    return size;
  }

  /** The backing array, good up to {@link #size} and until the next write. */
  public byte[] array() {
    return bytes;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  public ByteWriter clear() {
    size = 0;
    return this;
  }

  /** Gives up its array and its contents if they take over a megabyte, and says whether it has. */
  public boolean releaseIfLarge() {
    boolean isLarge = bytes.length > MAX_IDLE_BYTES;
    if (isLarge) {
      release();
    }
    return isLarge;
  }

  /** Like {@link #clear}, but it also gives up its array. */
  public void release() {
    size = 0;
    bytes = new byte[USUAL_CAPACITY_BYTES];
  }

  /** Takes back everything written since the size was that. */
  public void truncate(int earlierSize) {
    size = earlierSize;
  }

  public ByteWriter writeByte(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public ByteWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public ByteWriter writeInt(int value) {
    reserve(Integer.BYTES);
    INT.set(bytes, size, value);
    size += Integer.BYTES;
    return this;
  }

  public ByteWriter writeLong(long value) {
    reserve(Long.BYTES);
    LONG.set(bytes, size, value);
    size += Long.BYTES;
    return this;
  }

  /** Seven bits a byte, for numbers that are seldom negative. */
  public ByteWriter writeUnsigned(long value) {
    if ((value & ~0x7FL) == 0 && size < bytes.length) {
      bytes[size++] = (byte) value;
    } else {
      writeLongUnsigned(value);
    }
    return this;
  }

  private void writeLongUnsigned(long value) {
    reserve(10);
    byte[] target = bytes;
    int at = size;
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      target[at++] = (byte) (rest | 0x80);
    }
    target[at] = (byte) rest;
    size = at + 1;
  }

  /** Short for numbers near zero, of either sign. */
  public ByteWriter writeSigned(long value) {
    return writeUnsigned((value << 1) ^ (value >> 63));
  }

  /** Writes the bytes with no length before them. */
  public ByteWriter writeRaw(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
    return this;
  }

  public ByteWriter writeBytes(byte[] source) {
    return writeUnsigned(source.length).writeRaw(source, 0, source.length);
  }

  /** One byte a character if all are Latin-1, else two, so that lone surrogates survive. */
  @SuppressWarnings("deprecation") // The one way to copy Latin-1 without a temporary array.
  public ByteWriter writeString(String text) {
    int length = text.length();
    if (isLatin1(text)) {
      writeUnsigned((long) length << 1).reserve(length);
      text.getBytes(0, length, bytes, size);
      size += length;
      return this;
    }
    return writeWideString(text);
  }

  private ByteWriter writeWideString(String text) {
    writeUnsigned((long) text.length() << 1 | 1);
    for (int i = 0; i < text.length(); i++) {
      writeByte(text.charAt(i)).writeByte(text.charAt(i) >> 8);
    }
    return this;
  }

  /** In this form the JIT drops the whole loop for a string that is stored as Latin-1. */
  private static boolean isLatin1(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > 0xFF) {
        return false;
      }
    }
    return true;
  }

  private void reserve(int moreBytes) {
    if (bytes.length - size < moreBytes) {
      grow(moreBytes);
    }
  }

  /** It leaves a little room, or the few bytes after one large value would double the array. */
  private void grow(int moreBytes) {
    int wanted = Math.addExact(size, moreBytes + moreBytes / 64);
    bytes = Arrays.copyOf(bytes, Math.max(wanted, 2 * bytes.length));
  }
}
