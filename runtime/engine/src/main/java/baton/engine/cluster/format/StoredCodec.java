package baton.engine.cluster.format;

import baton.engine.cluster.port.ClusterVersion;
import baton.steps.bytes.MalformedBytes;
import java.util.Arrays;

/**
 * A {@link ProtoCodec} for a record that 0.2.0 and 0.2.1 also stored, without a version of its own.
 * It writes a marker first, and reads whatever lacks the marker as {@link Format14}.
 */
public final class StoredCodec<T> {
  /** Zero as an overlong varint. Each record of format 14 begins with a shortest one, or a tag. */
  private static final byte[] MARKER = {(byte) 0x80, 0};

  private final ProtoCodec<T> codec;
  private final Format14 oldForm;

  private StoredCodec(Class<T> type, Format14 oldForm) {
    codec = ProtoCodec.of(type);
    this.oldForm = oldForm;
  }

  public static <T> StoredCodec<T> of(Class<T> type, Format14 oldForm) {
    return new StoredCodec<>(type, oldForm);
  }

  public byte[] encode(T value) {
    byte[] bytes = codec.encodeAfter(MARKER.length, value);
    System.arraycopy(MARKER, 0, bytes, 0, MARKER.length);
    return bytes;
  }

  /**
   * Throws {@link MalformedBytes} if the bytes are damaged, or need a newer {@link ClusterVersion}.
   */
  public T decode(byte[] bytes) {
    return Arrays.mismatch(bytes, MARKER) == MARKER.length
        ? codec.decode(bytes, MARKER.length)
        : oldForm.read(codec, bytes, 0);
  }
}
