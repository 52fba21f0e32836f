package baton.steps.codec;

import baton.steps.codec.Description.Member;
import baton.steps.codec.Description.Sort;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;

/** One of the application's classes as it is now, which its generated code writes and reads. */
class Layout extends Kind {
  /** Null only if stored state has a class that the application no longer does. */
  final Class<?> type;

  final Sort sort;
  private final Coded prototype;

  Layout(Class<?> type, Sort sort, Coded prototype) {
    super(sort != Sort.FREE_RECORD, true);
    this.type = type;
    this.sort = sort;
    this.prototype = prototype;
  }

  /** Null if the class cannot be encoded. */
  static Layout of(Class<?> type, RetiredFields retired) {
    try {
      Coded prototype = (Coded) type.getConstructor(Blank.class).newInstance(Blank.PLAIN);
      if (prototype instanceof CodedThrowable own && !ThrowableKind.canBeFilled(own)) {
        return null;
      }
      Sort sort =
          switch (prototype) {
            case Free _ -> Sort.FREE_RECORD;
            case CodedThrowable _ -> Sort.THROWABLE;
            default -> Sort.OBJECT;
          };
      return new Layout(type, sort, prototype).describedAs(type.getName(), retired);
    } catch (NoSuchMethodException e) {
      return null;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot make a blank " + type.getName(), e);
    }
  }

  static Layout ofEntity(Class<?> type, RetiredFields retired) {
    return new Layout(type, Sort.STATE, null).describedAs(type.getSimpleName(), retired);
  }

  private Layout describedAs(String name, RetiredFields retired) {
    List<Member> members = new ArrayList<>();
    StoredClasses.fieldsOf(type)
        .forEach(
            (key, field) ->
                members.add(new Member(letterOf(field), retired.storedName(type, key))));
    description = new Description(sort, name, BuiltIns.baseTagOf(type), members);
    return this;
  }

  private static char letterOf(Field field) {
    return field.getType().isPrimitive() ? field.getType().descriptorString().charAt(0) : 'L';
  }

  Coded prototype() {
    return prototype;
  }

  @Override
  void writeHead(ValueWriter out, Object value) {
    if (sort == Sort.THROWABLE) {
      out.writeValue(((CodedThrowable) value).batonMessage());
    }
  }

  @Override
  Object readHead(ValueReader in) {
    Blank blank = sort == Sort.THROWABLE ? new Blank(in.read()) : Blank.PLAIN;
    return prototype.batonBlank(blank);
  }

  @Override
  void writeBody(ValueWriter out, Object value) {
    Coded coded = (Coded) value;
    if (sort == Sort.THROWABLE) {
      ThrowableKind.writeLinks(out, (Throwable) value);
    } else if (sort == Sort.OBJECT) {
      coded.writeContents(out);
    }
    coded.writeFields(out);
  }

  @Override
  void readBody(ValueReader in, Object value) {
    readInherited(in, value);
    ((Coded) value).readFields(in);
  }

  final void readInherited(ValueReader in, Object value) {
    if (sort == Sort.THROWABLE) {
      ThrowableKind.readLinks(in, (Throwable) value);
    } else if (sort == Sort.OBJECT) {
      ((Coded) value).readContents(in);
    }
  }
}
