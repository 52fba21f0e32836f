package baton.engine.state;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A compressed group of changes that are unlikely to be read again (see {@link ColdChanges}), each
 * to a different key. The owner compresses them once, and the log, its own store and its standby's
 * all keep those bytes. Reading one key decompresses the whole block.
 *
 * <p>Zstandard spends two or three bytes on each repeated string, and random bytes make it compress
 * the rest worse. So repeated names are removed first, and so is each partition number that follows
 * from its name. The other partition numbers, and the hashes with which request records begin, are
 * random. They are stored uncompressed, before the Zstandard frame.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Block(byte[] compressed, List<Change> changes) {
  /** Larger ones hardly compress better, and take longer to read. */
  private static final int PLAIN_BYTES = 8 << 10;

  private static final int FINGERPRINT_BYTES = Long.BYTES;

  // Each change begins with a byte: these flags in the low bits, and the number of its
  // NameReferences in the rest.
  private static final int VERBATIM = 1;
  private static final int SAME_NAME = 2;
  private static final int FINGERPRINTED = 4;
  private static final int FLAG_BITS = 3;

  /** Added to the length of a name whose partition is stored. It needs cluster version 17. */
  private static final int WITH_PARTITION = 0x80;

  /** Throws {@link MalformedBytes} at anything that {@link #pack} did not make. */
  public static Block decode(byte[] compressed, Compressor compressor) {
    ByteReader parts = new ByteReader(compressed);
    ByteReader hashes = new ByteReader(parts.readBytes());
    ByteReader in = new ByteReader(compressor.expand(parts));
    ByteWriter out = new ByteWriter(in.remaining() + in.remaining() / 2);
    int nameStart = 0;
    int nameLength = 0;
    int partition = 0;
    List<Change> changes = new ArrayList<>();
    while (in.hasMore()) {
      int flags = in.readByte();
      if ((flags & VERBATIM) != 0) {
        changes.add(Change.withPartitionFrom(in));
        continue;
      }
      int typeLength = in.readCount();
      int typeStart = in.skip(typeLength);
      if ((flags & SAME_NAME) == 0) {
        int header = in.readByte();
        nameLength = header & ~WITH_PARTITION;
        nameStart = in.skip(nameLength);
        partition =
            header == nameLength
                ? Partitioner.unkeyed(in.array(), nameStart, nameLength)
                : hashes.readByte() << 8 | hashes.readByte();
      }
      int valueLength = in.readBelow(Integer.MAX_VALUE);
      int start = out.size();
      Change.writeHeader(
          out, StateKey.PARTITION_BYTES + typeLength + 1 + nameLength, valueLength, true);
      int keyStart = out.size();
      out.writeByte(partition >> 8)
          .writeByte(partition)
          .writeRaw(in.array(), typeStart, typeLength);
      out.writeByte(nameLength << 1).writeRaw(in.array(), nameStart, nameLength);
      int valueStart = out.size();
      if ((flags & FINGERPRINTED) != 0) {
        out.writeLong(hashes.readLong());
      }
      NameReferences.read(in, flags >>> FLAG_BITS, in.array(), nameStart, nameLength, out);
      int rest = valueLength - (out.size() - valueStart);
      out.writeRaw(in.array(), in.skip(rest), rest);
      changes.add(new Change(out.array(), start, keyStart, valueStart, out.size()));
    }
    return new Block(compressed, changes);
  }

  /** Whoever decodes the blocks finds these changes marked as cold. */
  public static List<Block> pack(List<Change> changes, Compressor compressor) {
    Builder builder = new Builder();
    changes.forEach(builder::add);
    return of(builder.take(compressor), changes);
  }

  /** Joins packed blocks with the changes that they were made of, so that none must be decoded. */
  public static List<Block> of(List<Packed> packed, List<Change> changes) {
    List<Block> blocks = new ArrayList<>(packed.size());
    int from = 0;
    for (Packed each : packed) {
      blocks.add(new Block(each.compressed(), changes.subList(from, from + each.changeCount())));
      from += each.changeCount();
    }
    return blocks;
  }

  /** A block without its changes. */
  public record Packed(byte[] compressed, int changeCount) {}

  /** Shortens each change as it comes, while it is in the processor's cache. */
  public static final class Builder {
    private record Draft(ByteWriter plain, ByteWriter hashes, int changeCount) {}

    private final List<Draft> drafts = new ArrayList<>();
    private ByteWriter plain = new ByteWriter(0);
    private ByteWriter hashes = new ByteWriter(0);
    private int changeCount;

    /** The last change of the open block that was shortened, or null. */
    private Change named;

    public void add(Change change) {
      if (changeCount > 0 && !fits(change, named, plain.size())) {
        endBlock(PLAIN_BYTES + PLAIN_BYTES / 16);
      }
      changeCount++;
      if (change.isDeletion() || !change.hasShortName()) {
        change.writeAsCold(plain.writeByte(VERBATIM));
      } else {
        writeShortened(change, named, plain, hashes);
        named = change;
      }
    }

    /** Compresses and hands over everything so far. */
    public List<Packed> take(Compressor compressor) {
      if (changeCount > 0) {
        endBlock(0);
      }
      List<Packed> blocks = new ArrayList<>();
      for (Draft draft : drafts) {
        ByteWriter hashes = draft.hashes();
        byte[] frame = compressor.compress(draft.plain());
        ByteWriter out = new ByteWriter(Long.BYTES * 2 + hashes.size() + frame.length);
        out.writeUnsigned(hashes.size()).writeRaw(hashes.array(), 0, hashes.size());
        out.writeRaw(frame, 0, frame.length);
        blocks.add(new Packed(out.toByteArray(), draft.changeCount()));
      }
      drafts.clear();
      return blocks;
    }

    private void endBlock(int nextCapacityBytes) {
      drafts.add(new Draft(plain, hashes, changeCount));
      plain = new ByteWriter(nextCapacityBytes);
      hashes = new ByteWriter(nextCapacityBytes / 16);
      changeCount = 0;
      named = null;
    }
  }

  /** A request's entities stay with its record unless they are large, to share its index slot. */
  private static boolean fits(Change change, Change previous, int usedBytes) {
    int neededBytes = usedBytes + change.sizeBytes();
    return neededBytes <= PLAIN_BYTES
        || (neededBytes <= 2 * PLAIN_BYTES && hasNameOf(change, previous));
  }

  private static boolean hasNameOf(Change change, Change other) {
    return other != null
        && change.partition() == other.partition()
        && Arrays.equals(
            change.array(),
            change.nameStart(),
            change.valueStart(),
            other.array(),
            other.nameStart(),
            other.valueStart());
  }

  /** The previous change that was shortened is null at the start of a block. */
  private static void writeShortened(
      Change change, Change previous, ByteWriter out, ByteWriter hashes) {
    byte[] bytes = change.array();
    int nameStart = change.nameStart();
    int typeLength = nameStart - change.typeStart();
    int valueLength = change.end() - change.valueStart();
    int flagsAt = out.size();
    int flags = 0;
    out.writeByte(0).writeUnsigned(typeLength).writeRaw(bytes, change.typeStart(), typeLength);
    if (hasNameOf(change, previous)) {
      flags |= SAME_NAME;
    } else {
      int nameLength = change.valueStart() - nameStart - 1;
      if (change.hasUnkeyedPartition()) {
        out.writeByte(nameLength);
      } else {
        out.writeByte(WITH_PARTITION | nameLength);
        hashes.writeByte(change.partition() >> 8).writeByte(change.partition());
      }
      out.writeRaw(bytes, nameStart + 1, nameLength);
    }
    out.writeUnsigned(valueLength);
    int skippedBytes = 0;
    if (change.isRequest() && valueLength >= FINGERPRINT_BYTES) {
      flags |= FINGERPRINTED;
      skippedBytes = FINGERPRINT_BYTES;
      hashes.writeRaw(bytes, change.valueStart(), FINGERPRINT_BYTES);
    }
    int references = NameReferences.write(change, skippedBytes, out);
    out.array()[flagsAt] = (byte) (references << FLAG_BITS | flags);
  }
}
