package baton.engine.cluster.format;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The value of one field, ready to be written. A message's length precedes its fields, so a record
 * is first turned into a tree of these. Bytes are then copied once, into an array of the exact
 * size.
 */
sealed interface WireValue {
  /** The size without the field's number, and without a length before it. */
  int size();

  void writeTo(CodedOutputStream out) throws IOException;

  /** Whether it is what a reader assumes for a field that is absent. */
  default boolean isDefault() {
    return size() == 0;
  }

  /** The version that a reader needs, or zero if any will do. */
  default int version() {
    return 0;
  }

  record Varint(long bits, int version) implements WireValue {
    static Varint signed(long value) {
      return new Varint(CodedOutputStream.encodeZigZag64(value), 0);
    }

    @Override
    public int size() {
      return CodedOutputStream.computeUInt64SizeNoTag(bits);
    }

    @Override
    public void writeTo(CodedOutputStream out) throws IOException {
      out.writeUInt64NoTag(bits);
    }

    @Override
    public boolean isDefault() {
      return bits == 0;
    }
  }

  record Bytes(byte[] bytes) implements WireValue {
    @Override
    public int size() {
      return bytes.length;
    }

    @Override
    public void writeTo(CodedOutputStream out) throws IOException {
      out.writeRawBytes(bytes);
    }
  }

  /** A list of signed numbers in one field. */
  record Packed(long[] numbers, int size) implements WireValue {
    static Packed of(long[] numbers) {
      int size = 0;
      for (long number : numbers) {
        size += CodedOutputStream.computeSInt64SizeNoTag(number);
      }
      return new Packed(numbers, size);
    }

    @Override
    public void writeTo(CodedOutputStream out) throws IOException {
      for (long number : numbers) {
        out.writeSInt64NoTag(number);
      }
    }
  }

  /** A message. It must be complete before it is added to another. */
  final class Nested implements WireValue {
    private record Entry(int number, WireValue value) {}

    private final List<Entry> entries = new ArrayList<>();
    private int size;
    private int version;

    /** Adds a field that readers from that version on understand. */
    Nested add(int number, int since, WireValue value) {
      entries.add(new Entry(number, value));
      int length = value.size();
      int lengthSize =
          value instanceof Varint ? 0 : CodedOutputStream.computeUInt32SizeNoTag(length);
      size = Math.addExact(size, CodedOutputStream.computeTagSize(number) + lengthSize + length);
      version = Math.max(version, Math.max(since, value.version()));
      return this;
    }

    @Override
    public int size() {
      return size;
    }

    @Override
    public int version() {
      return version;
    }

    @Override
    public void writeTo(CodedOutputStream out) throws IOException {
      for (Entry entry : entries) {
        if (entry.value instanceof Varint) {
          out.writeTag(entry.number, WireFormat.WIRETYPE_VARINT);
        } else {
          out.writeTag(entry.number, WireFormat.WIRETYPE_LENGTH_DELIMITED);
          out.writeUInt32NoTag(entry.value.size());
        }
        entry.value.writeTo(out);
      }
    }

    /** Leaves that many bytes free at the start, for the caller's header. */
    byte[] toBytes(int headerSize) {
      byte[] bytes = new byte[headerSize + size];
      try {
        writeTo(CodedOutputStream.newInstance(bytes, headerSize, size));
      } catch (IOException impossible) {
        throw new IllegalStateException("a message outgrew its measured size", impossible);
      }
      return bytes;
    }
  }
}
