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

/** Derives a {@link Form} from a type. A bit set is always a set of partitions. */
final class Forms {
  private static final Map<Type, Form> PLAIN =
      Map.of(
          boolean.class, Form.of(Boolean.class, ByteWriter::writeBoolean, ByteReader::readBoolean),
          int.class, Form.of(Integer.class, (out, n) -> out.writeSigned(n), Forms::readInteger),
          Integer.class, Form.of(Integer.class, (out, n) -> out.writeSigned(n), Forms::readInteger),
          long.class, Form.of(Long.class, ByteWriter::writeSigned, ByteReader::readSigned),
          Long.class, Form.of(Long.class, ByteWriter::writeSigned, ByteReader::readSigned),
          String.class, Form.of(String.class, ByteWriter::writeString, ByteReader::readString),
          byte[].class, Form.of(byte[].class, ByteWriter::writeBytes, ByteReader::readBytes),
          BitSet.class, Form.of(BitSet.class, Forms::writeRanges, Forms::readRanges));

  private Forms() {}

  static Form of(Type type) {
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
    return member.getSimpleName().hashCode() & 0xFFFF;
  }

  static int readTag(ByteReader in) {
    return in.readByte() << 8 | in.readByte();
  }

  private static Form ofList(Form element) {
    return new Form(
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

  private static Form ofEnum(Object[] constants) {
    List<Object> inOrder = List.of(constants);
    return new Form(
        (out, value) -> out.writeUnsigned(inOrder.indexOf(value)),
        in -> inOrder.get(in.readBelow(inOrder.size())));
  }

  private static Form ofRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Method[] accessors =
        Arrays.stream(components).map(RecordComponent::getAccessor).toArray(Method[]::new);
    Form[] fields =
        Arrays.stream(components).map(field -> of(field.getGenericType())).toArray(Form[]::new);
    Constructor<?> constructor = canonicalConstructor(type);
    // Everything here is public. This only saves a check on each call.
    constructor.setAccessible(true);
    AccessibleObject.setAccessible(accessors, true);
    return new Form(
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

  private static Form ofFamily(Class<?> type) {
    Map<Integer, Form> members = new HashMap<>();
    addMembers(type, members);
    return new Form(
        (out, value) -> {
          int tag = tagOf(value.getClass());
          members.get(tag).write(out.writeByte(tag >> 8).writeByte(tag), value);
        },
        in -> {
          Form member = members.get(readTag(in));
          if (member == null) {
            throw new MalformedBytes("an unknown kind of " + type.getSimpleName());
          }
          return member.read(in);
        });
  }

  private static void addMembers(Class<?> family, Map<Integer, Form> members) {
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
    Ranges.forEach(set, (from, to) -> out.writeUnsigned(to - from).writeUnsigned(from));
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
