package baton.engine.state;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The new value of one stored key, or its deletion. A key begins with its partition, in two bytes
 * with the high one first.
 *
 * <p>It is a view of bytes that are encoded once, and then copied unchanged into deltas and bases:
 * the key's length shifted left to hold two flags, the value's length, the key and the value.
 */
public final class Change {
  /** How many values {@link #typeSummary} has. */
  public static final int TYPE_SUMMARIES = 1 << 10;

  private static final int DELETION = 1;
  private static final int COLD = 2;
  private static final int FLAG_BITS = 2;

  /**
   * The most that a change takes beyond its key and value, with the room that a writer asks for.
   */
  static final int MAX_EXTRA_BYTES = 16;

  private final byte[] bytes;
  private final int start;
  private final int keyStart;
  private final int valueStart;
  private final int end;

  /** A null value deletes the key. */
  public Change(byte[] key, byte[] value) {
    this(new ByteReader(encode(key, value)));
  }

  /** Reads one, and keeps the reader's array. */
  public Change(ByteReader in) {
    bytes = in.array();
    start = in.position();
    long keyLength = in.readUnsigned() >>> FLAG_BITS;
    long valueLength = in.readUnsigned();
    keyStart = in.skip(keyLength);
    valueStart = in.skip(valueLength);
    end = in.position();
  }

  /** A view of one that has just been written, and so need not be parsed. */
  Change(byte[] bytes, int start, int keyStart, int valueStart, int end) {
    this.bytes = bytes;
    this.start = start;
    this.keyStart = keyStart;
    this.valueStart = valueStart;
    this.end = end;
  }

  /** Views of the changes that fill the start of an array. Each must have a partition. */
  public static List<Change> allIn(byte[] bytes, int length) {
    List<Change> changes = new ArrayList<>();
    for (ByteReader in = new ByteReader(bytes, 0, length); in.hasMore(); ) {
      changes.add(withPartitionFrom(in));
    }
    return changes;
  }

  static Change withPartitionFrom(ByteReader in) {
    Change change = new Change(in);
    if (change.keyLength() < StateKey.PARTITION_BYTES) {
      throw new MalformedBytes("a key has no partition");
    }
    return change;
  }

  /** A null value deletes the key. */
  static void write(ByteWriter out, byte[] key, byte[] value) {
    out.writeUnsigned(key.length << FLAG_BITS | (value == null ? DELETION : 0));
    out.writeUnsigned(value == null ? 0 : value.length).writeRaw(key, 0, key.length);
    if (value != null) {
      out.writeRaw(value, 0, value.length);
    }
  }

  /** For a change that is no deletion. The caller writes the key and the value. */
  static void writeHeader(ByteWriter out, int keyLength, int valueLength, boolean isCold) {
    out.writeUnsigned((long) keyLength << FLAG_BITS | (isCold ? COLD : 0));
    out.writeUnsigned(valueLength);
  }

  public static int partitionOf(byte[] key) {
    return (key[0] & 0xFF) << 8 | (key[1] & 0xFF);
  }

  public int partition() {
    return (bytes[keyStart] & 0xFF) << 8 | (bytes[keyStart + 1] & 0xFF);
  }

  public byte[] key() {
    return Arrays.copyOfRange(bytes, keyStart, valueStart);
  }

  public int keyLength() {
    return valueStart - keyStart;
  }

  /** Null for a deletion. */
  public byte[] value() {
    return isDeletion() ? null : Arrays.copyOfRange(bytes, valueStart, end);
  }

  public boolean isDeletion() {
    return (bytes[start] & DELETION) != 0;
  }

  /** Whether it is unlikely to be read, and so is kept in a compressed {@link Block}. */
  public boolean isCold() {
    return (bytes[start] & COLD) != 0;
  }

  public int sizeBytes() {
    return end - start;
  }

  /**
   * The bytes that it adds to the state for good: its key and value, or zero for a deletion or for
   * the record of a request that may expire.
   */
  public int lastingBytes() {
    return isDeletion() ? 0 : lastingBytesWith(end - valueStart);
  }

  /** The same for another value of its key. */
  public int lastingBytesWith(int valueLength) {
    return dateMillis() == DatedIds.UNDATED ? keyLength() + valueLength : 0;
  }

  public boolean hasKey(byte[] key) {
    return Arrays.equals(bytes, keyStart, valueStart, key, 0, key.length);
  }

  public long keyHash(long seed) {
    return HashedKey.hash(bytes, keyStart, valueStart, seed);
  }

  /** For the record of a request, the date of its ID. Otherwise {@link DatedIds#UNDATED}. */
  public long dateMillis() {
    return StateKey.dateMillisOf(bytes, keyStart, valueStart);
  }

  public void writeTo(ByteWriter out) {
    out.writeRaw(bytes, start, end - start);
  }

  boolean hasKeyOf(Change other) {
    return Arrays.equals(
        bytes, keyStart, valueStart, other.bytes, other.keyStart, other.valueStart);
  }

  public boolean isRequest() {
    return StateKey.isRequest(bytes, keyStart, valueStart);
  }

  /** The same for a request's record and for the entities whose key is that request's ID. */
  public long nameHash(long seed) {
    return HashedKey.hash(bytes, nameStart(), valueStart, seed);
  }

  /** A small number that is the same for all keys of one type, and seldom for two types. */
  public int typeSummary() {
    return StateKey.typeSummary(bytes, keyStart, valueStart);
  }

  // These are for the encodings that leave out parts of a change.

  boolean hasShortName() {
    return partition() < Partitions.COUNT && StateKey.hasShortName(bytes, keyStart, valueStart);
  }

  /** Whether its short name gives its partition without a secret, so that it can be left out. */
  boolean hasUnkeyedPartition() {
    int first = nameStart() + 1;
    return Partitioner.unkeyed(bytes, first, valueStart - first) == partition();
  }

  byte[] array() {
    return bytes;
  }

  int typeStart() {
    return keyStart + StateKey.PARTITION_BYTES;
  }

  /** Where the name's length is, which its characters follow. */
  int nameStart() {
    return StateKey.nameStart(bytes, keyStart, valueStart);
  }

  int valueStart() {
    return valueStart;
  }

  int end() {
    return end;
  }

  void writeAsCold(ByteWriter out) {
    int at = out.size();
    writeTo(out);
    out.array()[at] |= COLD;
  }

  private static byte[] encode(byte[] key, byte[] value) {
    ByteWriter out =
        new ByteWriter(MAX_EXTRA_BYTES + key.length + (value == null ? 0 : value.length));
    write(out, key, value);
    return out.array();
  }
}
