package baton.engine.state;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Prefix compression for the changes to entities of one type. It holds the type, and the first
 * bytes of the name and value, of one example, and others are encoded by how they differ from that.
 * Unlike those in a {@link Block}, each can still be read alone.
 *
 * <p>The encoding leaves out the type. It is the partition, unless that follows from the name, the
 * lengths of the shared prefix and the rest of the name, that rest, a byte with the number of
 * {@link NameReferences} and the length of the shared prefix of the value, and then the rest of the
 * value.
 */
public final class PrefixTemplate {
  private static final int NAME_PREFIX_BITS = 3;
  private static final int VALUE_PREFIX_BITS = 4;
  private static final int LONGEST_NAME_PREFIX = (1 << NAME_PREFIX_BITS) - 1;
  private static final int LONGEST_VALUE_PREFIX = (1 << VALUE_PREFIX_BITS) - 1;

  private final byte[] type;
  private final byte[] name;
  private final byte[] value;
  private final boolean storesPartitions;

  /** The hash of each prefix of the name. */
  private final int[] nameHashes = new int[LONGEST_NAME_PREFIX + 1];

  /** The example must {@linkplain #canEncode qualify}. */
  public PrefixTemplate(Change example) {
    storesPartitions = !example.hasUnkeyedPartition();
    byte[] bytes = example.array();
    int nameStart = example.nameStart();
    type = Arrays.copyOfRange(bytes, example.typeStart(), nameStart);
    name = prefix(bytes, nameStart + 1, example.valueStart(), LONGEST_NAME_PREFIX);
    value = prefix(bytes, example.valueStart(), example.end(), LONGEST_VALUE_PREFIX);
    for (int length = 0; length <= name.length; length++) {
      nameHashes[length] = Partitioner.extendHash(0, name, 0, length);
    }
  }

  /** Whether a template of its type could encode it. */
  public static boolean canEncode(Change change) {
    return !change.isDeletion() && !change.isCold() && change.hasShortName();
  }

  /** Whether it encodes partitions, which releases before 0.4.0 cannot read. */
  public boolean storesPartitions() {
    return storesPartitions;
  }

  /** Whether this one can encode a change that qualifies. */
  public boolean fits(Change change) {
    return change.nameStart() - change.typeStart() == type.length
        && startsWith(change.array(), change.typeStart(), type, type.length)
        && (storesPartitions || change.hasUnkeyedPartition());
  }

  /** The change must qualify, and fit. Its encoding is always shorter than itself. */
  public void write(Change change, ByteWriter out) {
    if (storesPartitions) {
      out.writeByte(change.partition() >> 8).writeByte(change.partition());
    }
    byte[] bytes = change.array();
    int nameStart = change.nameStart() + 1;
    int shared = sharedBytes(name, bytes, nameStart, change.valueStart());
    int rest = change.valueStart() - nameStart - shared;
    out.writeUnsigned(rest << NAME_PREFIX_BITS | shared).writeRaw(bytes, nameStart + shared, rest);
    int sharedOfValue = sharedBytes(value, bytes, change.valueStart(), change.end());
    int headerAt = out.size();
    int references = NameReferences.write(change, sharedOfValue, out.writeByte(0));
    out.array()[headerAt] = (byte) (references << VALUE_PREFIX_BITS | sharedOfValue);
  }

  /**
   * Reads to the reader's end, and returns a view of what it adds to the writer. If the change
   * belongs to none of the wanted partitions, it stops early and returns null.
   */
  public Change read(ByteReader in, BitSet wanted, ByteWriter out) {
    int stored = storesPartitions ? in.readByte() << 8 | in.readByte() : 0;
    int lengths = (int) in.readUnsigned();
    int shared = lengths & LONGEST_NAME_PREFIX;
    int rest = lengths >>> NAME_PREFIX_BITS;
    int restStart = in.skip(rest);
    int partition =
        storesPartitions
            ? stored
            : Partitioner.unkeyed(
                Partitioner.extendHash(nameHashes[shared], in.array(), restStart, rest));
    if (!wanted.get(partition)) {
      return null;
    }
    int header = in.readByte();
    int nameLength = shared + rest;
    int keyLength = StateKey.PARTITION_BYTES + type.length + 1 + nameLength;
    int start = out.size();
    Change.writeHeader(out, keyLength, valueLength(header, nameLength, in), false);
    int keyStart = out.size();
    out.writeByte(partition >> 8).writeByte(partition).writeRaw(type, 0, type.length);
    out.writeByte(nameLength << 1).writeRaw(name, 0, shared).writeRaw(in.array(), restStart, rest);
    int valueStart = out.size();
    readValue(in, header, out.array(), valueStart - nameLength, nameLength, out);
    return new Change(out.array(), start, keyStart, valueStart, out.size());
  }

  /**
   * Quicker than {@link #read}. Returns null if the encoded change has another type or name than
   * that key, whose partition it takes on trust.
   */
  public byte[] readValueOf(byte[] key, ByteReader in) {
    in.skip(storesPartitions ? StateKey.PARTITION_BYTES : 0);
    int lengths = (int) in.readUnsigned();
    int shared = lengths & LONGEST_NAME_PREFIX;
    int rest = lengths >>> NAME_PREFIX_BITS;
    int restStart = in.skip(rest);
    int nameStart = StateKey.PARTITION_BYTES + type.length + 1;
    int nameLength = shared + rest;
    if (key.length != nameStart + nameLength
        || key[nameStart - 1] != nameLength << 1
        || !Arrays.equals(
            key, nameStart + shared, key.length, in.array(), restStart, restStart + rest)
        || !startsWith(key, nameStart, name, shared)
        || !startsWith(key, StateKey.PARTITION_BYTES, type, type.length)) {
      return null;
    }
    int header = in.readByte();
    ByteWriter out = new ByteWriter(valueLength(header, nameLength, in));
    readValue(in, header, key, nameStart, nameLength, out);
    return out.array();
  }

  private static int valueLength(int header, int nameLength, ByteReader in) {
    int references = header >>> VALUE_PREFIX_BITS;
    return (header & LONGEST_VALUE_PREFIX) + references * (nameLength - 1) + in.remaining();
  }

  private void readValue(
      ByteReader in, int header, byte[] key, int nameStart, int nameLength, ByteWriter out) {
    out.writeRaw(value, 0, header & LONGEST_VALUE_PREFIX);
    NameReferences.read(in, header >>> VALUE_PREFIX_BITS, key, nameStart, nameLength, out);
    out.writeRaw(in.array(), in.position(), in.remaining());
  }

  private static boolean startsWith(byte[] bytes, int from, byte[] prefix, int length) {
    return Arrays.equals(bytes, from, from + length, prefix, 0, length);
  }

  private static int sharedBytes(byte[] prefix, byte[] bytes, int from, int to) {
    int max = Math.min(prefix.length, to - from);
    int differing = Arrays.mismatch(prefix, 0, max, bytes, from, from + max);
    return differing < 0 ? max : differing;
  }

  private static byte[] prefix(byte[] bytes, int from, int to, int maxBytes) {
    return Arrays.copyOfRange(bytes, from, Math.min(to, from + maxBytes));
  }
}
