package baton.engine.cluster.format;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;

/**
 * The binary form of a record, or of a sealed family of records, derived from its declaration.
 * Fields are written in order and a family's members are told apart by name.
 */
public final class RecordCodec<T> {
  private final Class<T> type;
  private final FieldCodec codec;

  private RecordCodec(Class<T> type) {
    this.type = type;
    codec = FieldCodecs.of(type);
  }

  public static <T> RecordCodec<T> of(Class<T> type) {
    return new RecordCodec<>(type);
  }

  /** Whether the bytes of a family hold that member, found without decoding them. */
  public static boolean holds(byte[] bytes, Class<?> member) {
    return bytes.length >= 2
        && FieldCodecs.readTag(new ByteReader(bytes)) == FieldCodecs.tagOf(member);
  }

  public byte[] encode(T value) {
    return encode(value, 64);
  }

  public byte[] encode(T value, int expectedBytes) {
    return encode(value, new ByteWriter(expectedBytes));
  }

  public byte[] encode(T value, ByteWriter scratch) {
    codec.write(scratch.clear(), value);
    return scratch.toByteArray();
  }

  /** Throws {@link MalformedBytes} at anything that {@link #encode} would not have written. */
  public T decode(byte[] bytes) {
    return decode(new ByteReader(bytes));
  }

  public T decode(ByteReader in) {
    T value = type.cast(codec.read(in));
    if (in.hasMore()) {
      throw new MalformedBytes(in.remaining() + " bytes follow a " + type.getSimpleName());
    }
    return value;
  }
}
