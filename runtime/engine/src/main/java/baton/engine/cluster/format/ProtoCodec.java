package baton.engine.cluster.format;

import baton.engine.cluster.port.ClusterVersion;
import baton.steps.bytes.MalformedBytes;
import baton.steps.bytes.Tag;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/**
 * The binary form of a record, or of a sealed family of records. One byte gives the {@link
 * ClusterVersion} that a reader needs for this very value, and a message of Protocol Buffers
 * follows. Its schema is the record's declaration, with a {@link Tag} on each part.
 */
public final class ProtoCodec<T> {
  private final Class<T> type;
  private final ValueCodec codec;
  private final int newestVersion;

  ProtoCodec(Class<T> type, int newestVersion) {
    this.type = type;
    this.newestVersion = newestVersion;
    codec = type.isSealed() ? new OneOfCodec(type) : new MessageCodec(type);
  }

  /** Throws {@link IllegalArgumentException} if a part of the type has no tag of its own. */
  public static <T> ProtoCodec<T> of(Class<T> type) {
    return new ProtoCodec<>(type, ClusterVersion.NEWEST);
  }

  public byte[] encode(T value) {
    return encodeAfter(0, value);
  }

  /** Leaves that many bytes free at the start, for the caller's header. */
  public byte[] encodeAfter(int headerSize, T value) {
    WireValue.Nested message = (WireValue.Nested) codec.encode(value);
    byte[] bytes = message.toBytes(headerSize + 1);
    bytes[headerSize] = (byte) Math.max(ClusterVersion.FIRST, message.version());
    return bytes;
  }

  /** The version that a reader needs for the value that begins at that offset. */
  public static int versionAt(byte[] bytes, int offset) {
    if (offset >= bytes.length) {
      throw new MalformedBytes("a record has no version");
    }
    return bytes[offset] & 0xFF;
  }

  /** Throws {@link MalformedBytes} if the bytes are damaged, or need a newer version. */
  public T decode(byte[] bytes) {
    return decode(bytes, 0);
  }

  public T decode(byte[] bytes, int offset) {
    int version = versionAt(bytes, offset);
    if (version < ClusterVersion.FIRST || version > newestVersion) {
      throw new MalformedBytes(
          "a %s has version %d, but this Baton supports versions %d to %d"
              .formatted(type.getSimpleName(), version, ClusterVersion.FIRST, newestVersion));
    }
    return decodeMessage(bytes, offset + 1);
  }

  T decodeMessage(byte[] bytes, int offset) {
    try {
      return type.cast(
          codec.decode(CodedInputStream.newInstance(bytes, offset, bytes.length - offset)));
    } catch (IOException e) {
      throw new MalformedBytes("not a " + type.getSimpleName() + ": " + e.getMessage());
    }
  }

  /** Whether the bytes of a family seem to hold that member, found without decoding them. */
  public boolean holds(byte[] bytes, Class<? extends T> member) {
    try {
      return bytes.length > 1
          && WireFormat.getTagFieldNumber(
                  CodedInputStream.newInstance(bytes, 1, bytes.length - 1).readTag())
              == ((OneOfCodec) codec).numberOf(member);
    } catch (IOException _) {
      return false;
    }
  }
}
