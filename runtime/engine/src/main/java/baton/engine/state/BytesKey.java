package baton.engine.state;

import java.util.Arrays;

/**
 * Bytes that a client has chosen, as the key of a hash table. It is comparable, so the table stays
 * quick even if they collide on purpose. With a {@code ByteBuffer} it would not.
 */
@SuppressWarnings("ArrayRecordComponent")
public record BytesKey(byte[] bytes) implements Comparable<BytesKey> {
  @Override
  public boolean equals(Object other) {
    return other instanceof BytesKey(byte[] theirs) && Arrays.equals(bytes, theirs);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public int compareTo(BytesKey other) {
    return Arrays.compare(bytes, other.bytes);
  }
}
