package baton.testkit.state;

import baton.Answer;
import baton.Entity;
import baton.Run;
import baton.steps.calls.HiddenMembers;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The instance fields that an application's classes declare. The JDK's are never opened. */
public final class Fields {
  private static final String CONCURRENT_MAP = "baton.library.ConcurrentHashMap";

  private static final ClassValue<List<Field>> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          if (!isApplication(type)) {
            return List.of();
          }
          List<Field> fields = new ArrayList<>(get(type.getSuperclass()));
          for (Field field : type.getDeclaredFields()) {
            if (!Modifier.isStatic(field.getModifiers())
                && !HiddenMembers.isField(field.getName())) {
              field.setAccessible(true);
              fields.add(field);
            }
          }
          return List.copyOf(fields);
        }
      };

  private Fields() {}

  /** A superclass's fields come first. */
  public static List<Field> of(Class<?> type) {
    return BY_CLASS.get(type);
  }

  public static boolean isJdk(Object value) {
    return value.getClass().getModule().isNamed()
        || value instanceof Answer
        || value.getClass().getName().startsWith("baton.library.");
  }

  /** Baton's own classes count as the JDK's do: compiled code uses them in the JDK's place. */
  static boolean isApplication(Class<?> type) {
    return !type.getModule().isNamed()
        && type != Entity.class
        && type != Run.class
        && type != Answer.class
        && !type.getName().startsWith("baton.abi.")
        && !type.getName().startsWith("baton.steps.")
        && !type.getName().startsWith("baton.library.");
  }

  /** An application's own collection, built on an abstract class or none, is just its fields. */
  public static boolean keepsElementsInTheJdk(Object container) {
    Class<?> type = container.getClass();
    while (isApplication(type)) {
      type = type.getSuperclass();
    }
    return (container instanceof Collection || container instanceof Map)
        && type != Object.class
        && !Modifier.isAbstract(type.getModifiers());
  }

  public static Object read(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * What Baton's {@code ConcurrentHashMap}, or its set of keys, keeps its contents in. Null for
   * anything else. Their own iterators hash each key, which may need a running request.
   */
  static Object tableOfConcurrent(Object value) {
    for (Class<?> type = value.getClass(); type != null; type = type.getSuperclass()) {
      if (type.getName().equals(CONCURRENT_MAP)) {
        return readNamed("entries", type, value);
      } else if (type.getName().equals(CONCURRENT_MAP + "$KeySetView")) {
        return ((Map<?, ?>) tableOfConcurrent(readNamed("map", type, value))).keySet();
      }
    }
    return null;
  }

  static Object readNamed(String name, Class<?> declarer, Object owner) {
    try {
      Field field = declarer.getDeclaredField(name);
      field.setAccessible(true);
      return read(field, owner);
    } catch (NoSuchFieldException e) {
      throw new IllegalStateException(e);
    }
  }

  public static void write(Field field, Object owner, Object value) {
    try {
      field.set(owner, value);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The elements of any array, boxed. */
  public static List<Object> elements(Object array) {
    return IntStream.range(0, Array.getLength(array)).mapToObj(i -> Array.get(array, i)).toList();
  }
}
