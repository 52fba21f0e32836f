package baton.steps.bytes;

import java.util.Arrays;

/** Part of an array, for bytes that are passed on without being copied or decoded. */
public final class ByteSlice {
  public static final ByteSlice EMPTY = of(new byte[0]);

  private final byte[] array;
  private final int offset;
  private final int length;

  public ByteSlice(byte[] array, int offset, int length) {
    this.array = array;
    this.offset = offset;
    this.length = length;
  }

  public static ByteSlice of(byte[] whole) {
    return new ByteSlice(whole, 0, whole.length);
  }

  /** It is good until the writer is cleared. */
  public static ByteSlice of(ByteWriter written) {
    return new ByteSlice(written.array(), 0, written.size());
  }

  /** Reads what {@link #writeTo} wrote, and keeps the reader's array. */
  public static ByteSlice readFrom(ByteReader in) {
    long length = in.readUnsigned();
    return new ByteSlice(in.array(), in.skip(length), (int) length);
  }

  public byte[] array() {
    return array;
  }

  public int offset() {
    return offset;
  }

  public int length() {
    return length;
  }

  public ByteWriter writeTo(ByteWriter out) {
    return appendTo(out.writeUnsigned(length));
  }

  /** Writes the bytes with no length before them. */
  public ByteWriter appendTo(ByteWriter out) {
    return out.writeRaw(array, offset, length);
  }

  public byte[] toArray() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  public ByteReader reader() {
    return new ByteReader(array, offset, length);
  }
}
