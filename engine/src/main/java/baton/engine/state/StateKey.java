package baton.engine.state;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;

/**
 * Names an entity, or the record of a request. Clients choose keys, so it is comparable: a hash
 * table then stays quick even if they collide on purpose.
 */
public record StateKey(String typeName, String key) implements Comparable<StateKey> {
  /** No class has an empty name. */
  private static final String REQUEST_RECORDS = "";

  public static StateKey ofRequest(String requestId) {
    return new StateKey(REQUEST_RECORDS, requestId);
  }

  public boolean isRequest() {
    return typeName.equals(REQUEST_RECORDS);
  }

  /** The key of a {@link Change}. */
  public byte[] encode() {
    return encode(new ByteWriter(typeName.length() + key.length() + 16));
  }

  byte[] encode(ByteWriter scratch) {
    int partition = Partitions.of(key);
    scratch.clear().writeByte(partition >> 8).writeByte(partition);
    return scratch.writeString(typeName).writeString(key).toByteArray();
  }

  public static StateKey decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    in.skip(2);
    return new StateKey(in.readString(), in.readString());
  }

  @Override
  public int compareTo(StateKey other) {
    int byKey = key.compareTo(other.key);
    return byKey != 0 ? byKey : typeName.compareTo(other.typeName);
  }

  @Override
  public String toString() {
    return typeName + "/" + key;
  }
}
