package baton.engine.state;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;

/**
 * Names an entity, the record of a request, or a page of an index. Clients choose keys, so it is
 * comparable: a hash table then stays quick even if they collide on purpose.
 */
public record StateKey(String typeName, String key) implements Comparable<StateKey> {
  /** No class has an empty name. */
  private static final String REQUEST_RECORDS = "";

  /** No class has this in its name. */
  private static final String INDEX_PREFIX = "/";

  static final int PARTITION_BYTES = 2;

  public static StateKey ofRequest(String requestId) {
    return new StateKey(REQUEST_RECORDS, requestId);
  }

  public boolean isRequest() {
    return typeName.equals(REQUEST_RECORDS);
  }

  /** A key of one of Baton's own indexes, which are derived from the entities. */
  public static StateKey ofIndex(String name, String key) {
    return new StateKey(INDEX_PREFIX + name, key);
  }

  public boolean isIndex() {
    return typeName.startsWith(INDEX_PREFIX);
  }

  public boolean isEntity() {
    return !isRequest() && !isIndex();
  }

  /** Baton chooses the keys of its indexes for their partitions, so those need no secret. */
  public int partition(Partitioner partitioner) {
    return (isIndex() ? Partitioner.UNKEYED : partitioner).partitionOf(key);
  }

  /** The key of a {@link Change}: the partition, and then both strings as a ByteWriter has them. */
  public byte[] encode(Partitioner partitioner) {
    int partition = partition(partitioner);
    if (isShortLatin1(typeName) && isShortLatin1(key)) {
      return encodeShort(partition);
    }
    ByteWriter out = new ByteWriter().writeByte(partition >> 8).writeByte(partition);
    return out.writeString(typeName).writeString(key).toByteArray();
  }

  public static StateKey decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    in.skip(PARTITION_BYTES);
    return new StateKey(in.readString(), in.readString());
  }

  // These look into an encoded key, and accept any bytes, since a store may hold other keys too.

  static boolean isRequest(byte[] bytes, int from, int to) {
    return to - from > PARTITION_BYTES + 1 && bytes[from + PARTITION_BYTES] == 0;
  }

  /** Where the part after the type's name begins. */
  static int nameStart(byte[] bytes, int from, int to) {
    int at = from + PARTITION_BYTES;
    if (at < to && (bytes[at] & 0x81) == 0) {
      return Math.min(to, at + 1 + (bytes[at] >> 1)); // A short type in Latin-1.
    }
    long header = 0;
    for (int shift = 0, next = -1; next < 0 && at < to && shift < Integer.SIZE; shift += 7) {
      next = bytes[at++];
      header |= (next & 0x7FL) << shift;
    }
    return (int) Math.min(to, at + ((header & 1) == 0 ? header >>> 1 : header - 1));
  }

  /** Below {@link Change#TYPE_SUMMARIES}. It looks at a few bytes, so types may share one. */
  static int typeSummary(byte[] bytes, int from, int to) {
    int first = from + PARTITION_BYTES;
    int last = nameStart(bytes, from, to) - 1;
    if (last <= first) {
      return 0;
    }
    int sample = bytes[first] + (bytes[first + 1] << 8) + (bytes[(first + last + 1) >>> 1] << 16);
    return ((sample + (bytes[last] << 24)) * 0x9E3779B9 >>> 16) % Change.TYPE_SUMMARIES;
  }

  /** Whether the name takes one byte for its length, and is in Latin-1. */
  static boolean hasShortName(byte[] bytes, int from, int to) {
    int at = nameStart(bytes, from, to);
    int length = to - at - 1;
    return length >= 0 && bytes[at] == length << 1;
  }

  static long dateMillisOf(byte[] bytes, int from, int to) {
    int idStart = to - DatedIds.LENGTH;
    boolean fits =
        idStart == from + PARTITION_BYTES + 2
            && isRequest(bytes, from, to)
            && bytes[idStart - 1] == DatedIds.LENGTH << 1;
    return fits ? DatedIds.millisOf(bytes, idStart) : DatedIds.UNDATED;
  }

  /** Every read and write comes here, so it fills an array of the right size at once. */
  @SuppressWarnings("deprecation") // The one way to copy Latin-1 without a temporary array.
  private byte[] encodeShort(int partition) {
    int keyAt = PARTITION_BYTES + 1 + typeName.length();
    byte[] bytes = new byte[keyAt + 1 + key.length()];
    bytes[0] = (byte) (partition >> 8);
    bytes[1] = (byte) partition;
    bytes[PARTITION_BYTES] = (byte) (typeName.length() << 1);
    typeName.getBytes(0, typeName.length(), bytes, PARTITION_BYTES + 1);
    bytes[keyAt] = (byte) (key.length() << 1);
    key.getBytes(0, key.length(), bytes, keyAt + 1);
    return bytes;
  }

  /** Whether it takes a byte for its length, and one for each character. */
  private static boolean isShortLatin1(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > 0xFF) {
        return false;
      }
    }
    return text.length() < 64;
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
