package baton.engine.cluster.format;

import baton.engine.state.Partitions;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Derives a {@link FieldCodec} from a type. A bit set is always a set of partitions. */
final class FieldCodecs {
  private static final Map<Type, FieldCodec> PLAIN =
      Map.of(
          boolean.class,
              FieldCodec.of(Boolean.class, ByteWriter::writeBoolean, ByteReader::readBoolean),
          int.class,
              FieldCodec.of(
                  Integer.class, (out, n) -> out.writeSigned(n), FieldCodecs::readInteger),
          Integer.class,
              FieldCodec.of(
                  Integer.class, (out, n) -> out.writeSigned(n), FieldCodecs::readInteger),
          long.class, FieldCodec.of(Long.class, ByteWriter::writeSigned, ByteReader::readSigned),
          Long.class, FieldCodec.of(Long.class, ByteWriter::writeSigned, ByteReader::readSigned),
          String.class,
              FieldCodec.of(String.class, ByteWriter::writeString, ByteReader::readString),
          byte[].class, FieldCodec.of(byte[].class, ByteWriter::writeBytes, ByteReader::readBytes),
          BitSet.class,
              FieldCodec.of(BitSet.class, FieldCodecs::writeRanges, FieldCodecs::readRanges));

  private static final ClassValue<Integer> TAGS =
      new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> member) {
          return member.getSimpleName().hashCode() & 0xFFFF;
        }
      };

  private FieldCodecs() {}

  static FieldCodec of(Type type) {
    if (PLAIN.containsKey(type)) {
      return PLAIN.get(type);
    }
    return switch (type) {
      case ParameterizedType list when list.getRawType() == List.class ->
          ofList(of(list.getActualTypeArguments()[0]));
      case Class<?> named when named.isEnum() -> ofEnum(named.getEnumConstants());
      case Class<?> named when named.isRecord() -> ofRecord(named);
      case Class<?> named when named.isSealed() -> ofFamily(named);
      default -> throw new IllegalArgumentException(type + " has no binary form");
    };
  }

  static int tagOf(Class<?> member) {
    return TAGS.get(member);
  }

  static int readTag(ByteReader in) {
    return in.readByte() << 8 | in.readByte();
  }

  private static FieldCodec ofList(FieldCodec element) {
    return new FieldCodec(
        (out, value) -> {
          List<?> list = (List<?>) value;
          out.writeUnsigned(list.size());
          list.forEach(item -> element.write(out, item));
        },
        in -> {
          List<Object> list = new ArrayList<>();
          for (int left = in.readCount(); left > 0; left--) {
            list.add(element.read(in));
          }
          return List.copyOf(list);
        });
  }

  private static FieldCodec ofEnum(Object[] constants) {
    List<Object> inOrder = List.of(constants);
    return new FieldCodec(
        (out, value) -> out.writeUnsigned(inOrder.indexOf(value)),
        in -> inOrder.get(in.readBelow(inOrder.size())));
  }

  private static FieldCodec ofRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Method[] accessors =
        Arrays.stream(components).map(RecordComponent::getAccessor).toArray(Method[]::new);
    FieldCodec[] fields =
        Arrays.stream(components)
            .map(field -> of(field.getGenericType()))
            .toArray(FieldCodec[]::new);
    Constructor<?> constructor = canonicalConstructor(type);
    // Everything here is public. This only saves a check on each call.
    constructor.setAccessible(true);
    AccessibleObject.setAccessible(accessors, true);
    return new FieldCodec(
        (out, value) -> {
          for (int i = 0; i < fields.length; i++) {
            fields[i].write(out, get(accessors[i], value));
          }
        },
        in -> {
          Object[] values = new Object[fields.length];
          for (int i = 0; i < fields.length; i++) {
            values[i] = fields[i].read(in);
          }
          return construct(constructor, values);
        });
  }

  private static FieldCodec ofFamily(Class<?> type) {
    Map<Integer, FieldCodec> members = new HashMap<>();
    addMembers(type, members);
    return new FieldCodec(
        (out, value) -> {
          int tag = tagOf(value.getClass());
          members.get(tag).write(out.writeByte(tag >> 8).writeByte(tag), value);
        },
        in -> {
          FieldCodec member = members.get(readTag(in));
          if (member == null) {
            throw new MalformedBytes("an unknown kind of " + type.getSimpleName());
          }
          return member.read(in);
        });
  }

  private static void addMembers(Class<?> family, Map<Integer, FieldCodec> members) {
    for (Class<?> member : family.getPermittedSubclasses()) {
      if (member.isSealed()) {
        addMembers(member, members);
      } else if (members.put(tagOf(member), ofRecord(member)) != null) {
        throw new IllegalArgumentException(member + " needs a name with another tag");
      }
    }
  }

  private static Constructor<?> canonicalConstructor(Class<?> type) {
    try {
      return type.getConstructor(
          Arrays.stream(type.getRecordComponents())
              .map(RecordComponent::getType)
              .toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException(type + " is not public", e);
    }
  }

  private static Object get(Method accessor, Object value) {
    try {
      return accessor.invoke(value);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Object construct(Constructor<?> constructor, Object[] values) {
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new MalformedBytes("not a valid " + constructor.getName() + ": " + e.getCause());
    }
  }

  private static int readInteger(ByteReader in) {
    long value = in.readSigned();
    if (value != (int) value) {
      throw new MalformedBytes(value + " is too large");
    }
    return (int) value;
  }

  /** Each range is a length and a start. A length of zero ends the set. */
  private static void writeRanges(ByteWriter out, BitSet set) {
    PartitionRanges.forEach(set, (from, to) -> out.writeUnsigned(to - from).writeUnsigned(from));
    out.writeUnsigned(0);
  }

  private static BitSet readRanges(ByteReader in) {
    BitSet set = new BitSet();
    for (int length; (length = in.readBelow(Partitions.COUNT + 1)) > 0; ) {
      int start = in.readBelow(Partitions.COUNT - length + 1);
      set.set(start, start + length);
    }
    return set;
  }
}
