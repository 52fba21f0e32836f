package baton.engine.cluster.format;

import baton.engine.state.Partitions;
import baton.steps.bytes.ByteSlice;
import baton.steps.bytes.MalformedBytes;
import baton.steps.bytes.Tag;
import com.google.protobuf.CodedInputStream;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Derives a {@link ValueCodec} from a type. Numbers are {@code sint64}, lists of them are packed,
 * and a bit set is a set of partitions, packed as the start and the length of each range.
 */
final class ValueCodecs {
  private interface Decoder {
    Object decode(CodedInputStream in) throws IOException;
  }

  private record Plain(
      boolean isVarint, Function<Object, WireValue> encoder, Decoder decoder, Supplier<?> zero)
      implements ValueCodec {
    @Override
    public WireValue encode(Object value) {
      return encoder.apply(value);
    }

    @Override
    public Object decode(CodedInputStream in) throws IOException {
      return decoder.decode(in);
    }

    @Override
    public Object absent() {
      return zero.get();
    }
  }

  private static final ValueCodec BOOLEAN =
      new Plain(
          true,
          value -> new WireValue.Varint((Boolean) value ? 1 : 0, 0),
          CodedInputStream::readBool,
          () -> false);
  private static final ValueCodec INT =
      new Plain(
          true, value -> WireValue.Varint.signed((Integer) value), ValueCodecs::readInt, () -> 0);
  private static final ValueCodec LONG =
      new Plain(
          true,
          value -> WireValue.Varint.signed((Long) value),
          CodedInputStream::readSInt64,
          () -> 0L);
  private static final ValueCodec BYTES =
      new Plain(
          false,
          value -> new WireValue.Bytes((byte[]) value),
          ValueCodecs::rest,
          () -> new byte[0]);
  private static final ValueCodec SLICE =
      new Plain(
          false,
          value -> new WireValue.Bytes(((ByteSlice) value).toArray()),
          in -> ByteSlice.of(rest(in)),
          () -> ByteSlice.EMPTY);
  private static final ValueCodec STRING =
      new Plain(
          false,
          value -> text((String) value),
          in -> new String(rest(in), StandardCharsets.UTF_8),
          () -> "");
  private static final ValueCodec PARTITIONS =
      new Plain(false, value -> ranges((BitSet) value), ValueCodecs::readRanges, BitSet::new);

  private static final Map<Type, ValueCodec> PLAIN =
      Map.of(
          boolean.class,
          BOOLEAN,
          int.class,
          INT,
          Integer.class,
          INT,
          long.class,
          LONG,
          Long.class,
          LONG,
          byte[].class,
          BYTES,
          ByteSlice.class,
          SLICE,
          String.class,
          STRING,
          BitSet.class,
          PARTITIONS);

  private ValueCodecs() {}

  static ValueCodec of(Type type) {
    return switch (type) {
      case Type _ when PLAIN.containsKey(type) -> PLAIN.get(type);
      case ParameterizedType list when isPacked(list) -> packed(of(elementOf(list)));
      case Class<?> named when named.isEnum() -> ofEnum(named);
      case Class<?> named when named.isRecord() -> new MessageCodec(named);
      case Class<?> named when named.isSealed() -> new OneOfCodec(named);
      default -> throw new IllegalArgumentException(type + " has no binary form");
    };
  }

  static boolean isPacked(ParameterizedType type) {
    return type.getRawType() == List.class
        && (elementOf(type) == Long.class || elementOf(type) == Integer.class);
  }

  static Type elementOf(ParameterizedType type) {
    return type.getActualTypeArguments()[0];
  }

  static WireValue text(String text) {
    return new WireValue.Bytes(text.getBytes(StandardCharsets.UTF_8));
  }

  static WireValue ranges(BitSet set) {
    LongArrayList numbers = new LongArrayList();
    PartitionRanges.forEach(
        set,
        (from, to) -> {
          numbers.add(from);
          numbers.add(to - from);
        });
    return WireValue.Packed.of(numbers.toLongArray());
  }

  private static ValueCodec packed(ValueCodec element) {
    return new Plain(
        false,
        value -> {
          long[] numbers = new long[((List<?>) value).size()];
          int count = 0;
          for (Object each : (List<?>) value) {
            numbers[count++] = ((Number) each).longValue();
          }
          return WireValue.Packed.of(numbers);
        },
        in -> {
          List<Object> list = new ArrayList<>();
          while (!in.isAtEnd()) {
            list.add(element.decode(in));
          }
          return List.copyOf(list);
        },
        List::of);
  }

  /** Only the constants that have a tag can be written. */
  private static ValueCodec ofEnum(Class<?> type) {
    Map<Object, WireValue> encoded = new HashMap<>();
    Map<Long, Object> constants = new HashMap<>();
    for (Object constant : type.getEnumConstants()) {
      if (fieldOf((Enum<?>) constant).getAnnotation(Tag.class) instanceof Tag tag) {
        encoded.put(constant, new WireValue.Varint(tag.value(), tag.since()));
        if (tag.value() < 1 || constants.put((long) tag.value(), constant) != null) {
          throw new IllegalArgumentException(constant + " needs a tag of its own, from one up");
        }
      }
    }
    Supplier<Object> unknown =
        () -> {
          throw new MalformedBytes("an unknown " + type.getSimpleName());
        };
    return new Plain(
        true,
        value -> {
          if (!encoded.containsKey(value)) {
            throw new IllegalArgumentException(value + " needs a tag");
          }
          return encoded.get(value);
        },
        in -> constants.get(in.readUInt64()) instanceof Object found ? found : unknown.get(),
        unknown);
  }

  private static Field fieldOf(Enum<?> constant) {
    try {
      return constant.getDeclaringClass().getField(constant.name());
    } catch (NoSuchFieldException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  private static byte[] rest(CodedInputStream in) throws IOException {
    return in.readRawBytes(in.getBytesUntilLimit());
  }

  private static int readInt(CodedInputStream in) throws IOException {
    long value = in.readSInt64();
    if (value != (int) value) {
      throw new MalformedBytes(value + " is too large");
    }
    return (int) value;
  }

  private static BitSet readRanges(CodedInputStream in) throws IOException {
    BitSet set = new BitSet();
    while (!in.isAtEnd()) {
      int start = readInt(in);
      int length = readInt(in);
      if (start < 0 || length < 0 || length > Partitions.COUNT - start) {
        throw new MalformedBytes("no such partitions");
      }
      set.set(start, start + length);
    }
    return set;
  }
}
