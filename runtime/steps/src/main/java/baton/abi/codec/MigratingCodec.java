package baton.abi.codec;

import baton.abi.codec.TypeDescription.Member;
import baton.abi.codec.TypeDescription.Sort;
import baton.abi.codec.TypeDictionary.InitialValue;
import baton.steps.bytes.MalformedBytes;
import java.lang.reflect.Field;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Reads a class as another version of the application stored it, matching fields by name. A field
 * that is new gets the initial value that its deploy recorded, if any, and one that is gone is read
 * and dropped.
 */
final class MigratingCodec extends ClassCodec {
  /**
   * Stands for an object whose class or name is gone. It can only be dropped, never stored. It may
   * have been the comparator of a sorted collection.
   */
  record Gone(String name) implements Encodable, Comparator<Object> {
    @Override
    public int compare(Object first, Object second) {
      throw new IllegalStateException(name + " is gone");
    }
  }

  private final TypeDescription stored;
  private final List<InitialValue> initialValues;
  private final Map<String, Field> fields = new HashMap<>();

  /** {@code current} is null if the class is gone. */
  MigratingCodec(TypeDictionary.Entry entry, ClassCodec current, RetiredFields retired) {
    super(
        current == null ? null : current.type,
        entry.description().sort(),
        current == null ? null : current.prototype());
    stored = entry.description();
    initialValues = entry.initialValues();
    StoredClasses.fieldsByAnyName(type)
        .forEach((name, field) -> fields.put(retired.storedName(type, name), field));
  }

  @Override
  Object readHead(ValueReader in) {
    if (type != null) {
      return super.readHead(in);
    } else if (sort == Sort.THROWABLE) {
      return new RuntimeException((String) in.readValue());
    }
    return stored.baseTag() == 0
        ? new Gone(stored.name())
        : in.codecs.codecTagged(stored.baseTag()).readHead(in);
  }

  @Override
  void readBody(ValueReader in, Object object) {
    readInherited(in, object);
    for (Member member : stored.members()) {
      if (fields.get(member.name()) instanceof Field field) {
        set(object, field, read(in, member.type()));
      } else {
        in.drop(() -> read(in, member.type()));
      }
    }
    for (InitialValue initial : initialValues) {
      if (fields.get(initial.field()) instanceof Field field) {
        set(object, field, in.readInitialValue(initial.field(), initial.storedForm()));
      }
    }
    in.noteMigration();
  }

  /** Whether the layout has no value for that field, which is then zero or null. */
  boolean lacks(Field field) {
    return storedNames().noneMatch(name -> field.equals(fields.get(name)));
  }

  private Stream<String> storedNames() {
    return Stream.concat(
        stored.members().stream().map(Member::name),
        initialValues.stream().map(InitialValue::field));
  }

  /** The stored names of the layout's fields that the class no longer has. */
  List<String> droppedNames() {
    return storedNames().filter(name -> !fields.containsKey(name)).toList();
  }

  /** Whether it reads another primitive type into that primitive field. */
  boolean widens(Field field) {
    char type = field.getType().descriptorString().charAt(0);
    return stored.members().stream()
        .anyMatch(member -> field.equals(fields.get(member.name())) && member.type() != type);
  }

  static void set(Object object, Field field, Object value) {
    try {
      field.set(object, value);
    } catch (IllegalAccessException | IllegalArgumentException e) {
      throw new MalformedBytes("what is stored does not fit " + field + ": " + e.getMessage());
    }
  }

  static Object read(ValueReader in, char type) {
    return switch (type) {
      case 'Z' -> in.readBoolean();
      case 'B' -> (byte) in.readByte();
      case 'C' -> (char) in.readInt();
      case 'S' -> (short) in.readInt();
      case 'I' -> in.readInt();
      case 'J' -> in.readLong();
      case 'F' -> in.readFloat();
      case 'D' -> in.readDouble();
      default -> in.readValue();
    };
  }
}
