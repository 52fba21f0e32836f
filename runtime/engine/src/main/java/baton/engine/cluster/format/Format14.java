package baton.engine.cluster.format;

import baton.engine.state.Partitions;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.MalformedBytes;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/**
 * The one reader of what 0.2.0 and 0.2.1 stored. They wrote a record's fields in order, with no
 * numbers. This table of their layouts turns such bytes into a message whose fields are numbered
 * from one in that order. It describes files that users have, so it does not follow today's
 * classes.
 */
public final class Format14 {
  private static final Format14 NUMBER = single(in -> WireValue.Varint.signed(in.readSigned()));
  private static final Format14 NUMBERS = single(Format14::readNumbers);
  private static final Format14 ORDINAL =
      single(in -> new WireValue.Varint(in.readUnsigned() + 1, 0));
  private static final Format14 BOOLEAN =
      single(in -> new WireValue.Varint(in.readBoolean() ? 1 : 0, 0));
  private static final Format14 BYTES = single(in -> new WireValue.Bytes(in.readBytes()));
  private static final Format14 TEXT = single(in -> ValueCodecs.text(in.readString()));
  private static final Format14 PARTITIONS = single(Format14::readPartitions);

  private static final Format14 BLOB_REF = message(NUMBER, NUMBERS, NUMBER, NUMBER);
  private static final Format14 PAYLOAD =
      oneOf(kind(0x0A18, BLOB_REF), kind(0xBD52, message(BYTES)));
  private static final Format14 MEMBER = message(TEXT, TEXT, TEXT, NUMBER);
  private static final Format14 CODE =
      message(BLOB_REF, TEXT, NUMBER, list(message(BLOB_REF, NUMBER)));
  private static final Format14 ROSTER =
      message(NUMBER, list(message(MEMBER, PARTITIONS, PARTITIONS)), CODE);
  private static final Format14 SETTINGS = message(list(message(TEXT, TEXT)));
  private static final Format14 LIMITS = message(NUMBER, NUMBER, NUMBER, NUMBER, NUMBER);
  private static final Format14 BATCH =
      message(NUMBER, NUMBER, NUMBER, NUMBER, LIMITS, message(NUMBER, BOOLEAN));
  private static final Format14 LOGGED_BATCH =
      message(BATCH, NUMBER, list(PAYLOAD), NUMBER, NUMBER);
  private static final Format14 SUSPECT = message(TEXT, TEXT, ORDINAL);
  private static final Format14 QUARANTINE =
      message(list(message(SUSPECT, NUMBER, NUMBER)), list(message(NUMBER, list(SUSPECT))), NUMBER);
  private static final Format14 BASE = message(NUMBER, BLOB_REF, NUMBER, NUMBERS);
  private static final Format14 SNAPSHOT =
      message(
          NUMBER,
          NUMBER,
          NUMBER,
          NUMBER,
          NUMBER,
          NUMBER,
          NUMBER,
          NUMBER,
          list(BLOB_REF),
          NUMBERS,
          BASE,
          BASE,
          NUMBER,
          message(NUMBERS),
          list(message(NUMBER, NUMBER, NUMBERS)));
  private static final Format14 TIMELINE =
      message(list(message(NUMBER, NUMBER, NUMBER)), list(message(NUMBER, NUMBER, NUMBER)));
  private static final Format14 CONTROL_ENTRY =
      oneOf(
          kind(0x71EA, SETTINGS),
          kind(0x924F, LOGGED_BATCH),
          kind(0x6A4E, QUARANTINE),
          kind(0xE3B6, message(CODE)),
          kind(0x9AAB, ROSTER),
          kind(0x39E4, SNAPSHOT),
          kind(0x3861, TIMELINE),
          kind(0x6F9C, message(SNAPSHOT, PARTITIONS, NUMBER, list(BLOB_REF))));

  public static final Format14 CONTROL_RECORD =
      oneOf(
          kind(0xB81C, message(NUMBER, MEMBER)),
          kind(0x241A, message(NUMBER, NUMBER, list(CONTROL_ENTRY))),
          kind(0x90B4, message()));
  public static final Format14 SNAPSHOT_INDEX =
      message(NUMBER, SNAPSHOT, list(message(PARTITIONS, BLOB_REF, NUMBER)), BLOB_REF);
  public static final Format14 BATCHES = message(list(LOGGED_BATCH));
  public static final Format14 DISK_METADATA = message(NUMBER, list(message(NUMBER, PARTITIONS)));
  public static final Format14 DEPLOY_STAMP = message(NUMBER, NUMBER, NUMBER);
  public static final Format14 SNAPSHOT_STAMP =
      message(NUMBER, NUMBER, NUMBER, NUMBER, NUMBER, NUMBER, NUMBER);
  public static final Format14 HELD_STATE = message(NUMBER, NUMBER, list(SNAPSHOT_STAMP));
  public static final Format14 BACKUP_RECORD =
      oneOf(
          kind(0x21FB, message(BYTES)),
          kind(0xFAA3, message(message(PARTITIONS, BYTES, NUMBER))),
          kind(0x67AA, message(LOGGED_BATCH)),
          kind(0x0A22, message(SNAPSHOT)),
          kind(0x7C74, message(TIMELINE)));

  /** One of a family's records, and the 16 bits that came before it. */
  private record Kind(int tag, Format14 layout) {}

  private final Function<ByteReader, WireValue> reader;
  private final boolean isList;

  private Format14(Function<ByteReader, WireValue> reader, boolean isList) {
    this.reader = reader;
    this.isList = isList;
  }

  /** Reads all the bytes from that offset on, or throws {@link MalformedBytes}. */
  public <T> T read(ProtoCodec<T> codec, byte[] bytes, int offset) {
    ByteReader in = new ByteReader(bytes, offset, bytes.length - offset);
    WireValue.Nested message = (WireValue.Nested) reader.apply(in);
    if (in.hasMore()) {
      throw new MalformedBytes(in.remaining() + " bytes follow a record of format 14");
    }
    return codec.decodeMessage(message.toBytes(0), 0);
  }

  private static Format14 single(Function<ByteReader, WireValue> reader) {
    return new Format14(reader, false);
  }

  private static Format14 list(Format14 element) {
    return new Format14(element.reader, true);
  }

  private static Format14 message(Format14... fields) {
    return single(
        in -> {
          WireValue.Nested message = new WireValue.Nested();
          for (int i = 0; i < fields.length; i++) {
            for (int left = fields[i].isList ? in.readCount() : 1; left > 0; left--) {
              message.add(i + 1, 0, fields[i].reader.apply(in));
            }
          }
          return message;
        });
  }

  private static Kind kind(int tag, Format14 layout) {
    return new Kind(tag, layout);
  }

  private static Format14 oneOf(Kind... kinds) {
    List<Integer> tags = List.of(kinds).stream().map(Kind::tag).toList();
    return single(
        in -> {
          int index = tags.indexOf(in.readByte() << 8 | in.readByte());
          if (index < 0) {
            throw new MalformedBytes("an unknown kind of record in format 14");
          }
          return new WireValue.Nested().add(index + 1, 0, kinds[index].layout.reader.apply(in));
        });
  }

  private static WireValue readNumbers(ByteReader in) {
    long[] numbers = new long[in.readCount()];
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = in.readSigned();
    }
    return WireValue.Packed.of(numbers);
  }

  /** Each range is a length and a start. A length of zero ends the set. */
  private static WireValue readPartitions(ByteReader in) {
    BitSet set = new BitSet();
    for (int length; (length = in.readBelow(Partitions.COUNT + 1)) > 0; ) {
      int start = in.readBelow(Partitions.COUNT - length + 1);
      set.set(start, start + length);
    }
    return ValueCodecs.ranges(set);
  }
}
