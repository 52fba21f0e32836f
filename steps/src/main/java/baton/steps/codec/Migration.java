package baton.steps.codec;

import baton.steps.bytes.MalformedBytes;
import baton.steps.codec.Description.Member;
import baton.steps.codec.Description.Sort;
import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.Map;

/**
 * Reads a class as another version of the application stored it, matching fields by name. A field
 * that is new stays zero or null, and one that is gone is read and dropped.
 */
final class Migration extends Layout {
  /** Stands for an object whose class or name is gone. It can only be dropped, never stored. */
  record Gone(String name) implements Coded {}

  private final Description stored;
  private final Map<String, Field> fields = new HashMap<>();

  /** {@code current} is null if the class is gone. */
  Migration(Description stored, Layout current, RetiredFields retired) {
    super(
        current == null ? null : current.type,
        stored.sort(),
        current == null ? null : current.prototype());
    this.stored = stored;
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
        : in.kinds.kindTagged(stored.baseTag()).readHead(in);
  }

  @Override
  void readBody(ValueReader in, Object object) {
    readInherited(in, object);
    for (Member member : stored.members()) {
      Object value = read(in, member.type());
      Field field = fields.get(member.name());
      try {
        if (field != null) {
          field.set(object, value);
        }
      } catch (IllegalAccessException | IllegalArgumentException e) {
        throw new MalformedBytes("what is stored does not fit " + field + ": " + e.getMessage());
      }
    }
  }

  private static Object read(ValueReader in, char type) {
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
