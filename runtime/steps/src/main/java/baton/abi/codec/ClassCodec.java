package baton.abi.codec;

import baton.abi.codec.TypeDescription.Member;
import baton.abi.codec.TypeDescription.Sort;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;

/**
 * The codec of one of the application's classes in its present version. It calls the methods that
 * the compiler generated for that class.
 */
class ClassCodec extends TypeCodec {
  /** Null only if stored state has a class that the application no longer does. */
  final Class<?> type;

  final Sort sort;
  private final Encodable prototype;
  private final boolean isLock;

  ClassCodec(Class<?> type, Sort sort, Encodable prototype) {
    super(!sort.isStoredAsCopies(), true);
    this.type = type;
    this.sort = sort;
    this.prototype = prototype;
    isLock = type != null && LockIds.concerns(type);
  }

  /** Null if the class cannot be encoded. */
  static ClassCodec of(Class<?> type, RetiredFields retired) {
    try {
      Encodable prototype = (Encodable) type.getConstructor(Blank.class).newInstance(Blank.PLAIN);
      if (prototype instanceof EncodableThrowable own && !ThrowableCodec.canBeFilled(own)) {
        return null;
      }
      Sort sort =
          switch (prototype) {
            case ValueRecord _ -> Sort.FREE_RECORD;
            case EncodableThrowable _ -> Sort.THROWABLE;
            default -> Sort.OBJECT;
          };
      return new ClassCodec(type, sort, prototype).describedAs(type.getName(), retired);
    } catch (NoSuchMethodException e) {
      return null;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot make a blank " + type.getName(), e);
    }
  }

  static ClassCodec ofEntity(Class<?> type, RetiredFields retired) {
    return new ClassCodec(type, Sort.STATE, null).describedAs(type.getSimpleName(), retired);
  }

  private ClassCodec describedAs(String name, RetiredFields retired) {
    List<Member> members = new ArrayList<>();
    StoredClasses.fieldsOf(type)
        .forEach(
            (key, field) ->
                members.add(new Member(letterOf(field), retired.storedName(type, key))));
    description = new TypeDescription(sort, name, BuiltInCodecs.baseTagOf(type), members);
    return this;
  }

  private static char letterOf(Field field) {
    return field.getType().isPrimitive() ? field.getType().descriptorString().charAt(0) : 'L';
  }

  Encodable prototype() {
    return prototype;
  }

  @Override
  void writeHead(ValueWriter out, Object value) {
    if (sort == Sort.THROWABLE) {
      out.writeValue(((EncodableThrowable) value).batonMessage());
    }
  }

  @Override
  Object readHead(ValueReader in) {
    Blank blank = sort == Sort.THROWABLE ? new Blank(in.read()) : Blank.PLAIN;
    return prototype.batonBlank(blank);
  }

  @Override
  void writeBody(ValueWriter out, Object value) {
    Encodable coded = (Encodable) value;
    if (sort == Sort.THROWABLE) {
      ThrowableCodec.writeLinks(out, (Throwable) value);
    } else if (sort == Sort.OBJECT) {
      coded.writeContents(out);
    }
    coded.writeFields(out);
  }

  @Override
  void readBody(ValueReader in, Object value) {
    readInherited(in, value);
    ((Encodable) value).readFields(in);
  }

  final void readInherited(ValueReader in, Object value) {
    if (sort == Sort.THROWABLE) {
      ThrowableCodec.readLinks(in, (Throwable) value);
    } else if (sort == Sort.OBJECT) {
      ((Encodable) value).readContents(in);
      if (isLock) {
        in.metLock(value);
      }
    }
  }
}
