package baton.client;

import baton.Entity;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Makes a record again from its fields, as the other side of a call must. That runs its constructor
 * a second time, which gives another value if it escapes, scales or hashes what it gets.
 */
final class Remaking {
  /** The new object is not the one whose fields were given. */
  static final class Changed extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    Changed(Field field) {
      super("making it again from its fields changes '" + field.getName() + "'");
    }
  }

  private Remaking() {}

  /** Throws {@link Changed} unless each of the fields ends with the given value. */
  static Object makeRecord(Class<?> type, Map<Field, Object> values)
      throws ReflectiveOperationException {
    List<Field> fields = ClientJson.fields(type);
    Object[] arguments = fields.stream().map(values::get).toArray();
    // The constructor may change them in place.
    List<Object> given = contentsOfAll(Arrays.asList(arguments));
    Constructor<?> constructor =
        type.getDeclaredConstructor(fields.stream().map(Field::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    Object made = constructor.newInstance(arguments);
    for (int i = 0; i < arguments.length; i++) {
      if (!isSame(given.get(i), contentsOf(fields.get(i).get(made)))) {
        throw new Changed(fields.get(i));
      }
    }
    return made;
  }

  /**
   * The constant that a plain object stands for, such as one of Kotlin's objects, or else itself.
   * If nobody else can make one, callers tell the constants apart with {@code ==}.
   */
  static Object constantLike(Object made) throws IllegalAccessException {
    Class<?> type = made.getClass();
    if (!Stream.of(type.getDeclaredConstructors())
        .allMatch(each -> each.isSynthetic() || Modifier.isPrivate(each.getModifiers()))) {
      return made;
    }
    Object found = made;
    for (Field field : type.getDeclaredFields()) {
      if (Modifier.isStatic(field.getModifiers()) && field.getType() == type) {
        field.setAccessible(true);
        Object constant = field.get(null);
        if (constant != found && contentsOf(made).equals(contentsOf(constant))) {
          if (found != made && !found.equals(constant)) {
            throw new IllegalArgumentException("several constants of " + type + " have its fields");
          }
          found = constant;
        }
      }
    }
    return found;
  }

  /** A set arrives as a list where only a collection is declared. */
  private static boolean isSame(Object given, Object kept) {
    return given instanceof List<?> list && kept instanceof Set<?> set
        ? list.size() == set.size() && set.containsAll(list)
        : Objects.equals(given, kept);
  }

  /** A copy that is compared by its parts, since arrays, queues and plain classes are not. */
  private static Object contentsOf(Object value) throws IllegalAccessException {
    if (value == null || value instanceof Enum) {
      return value;
    } else if (value instanceof Entity || value instanceof CharSequence) {
      return value.toString();
    } else if (value instanceof Optional<?> optional) {
      return contentsOf(optional.orElse(null));
    } else if (value instanceof Map<?, ?> map) {
      return contentsOf(map.entrySet());
    } else if (value instanceof Map.Entry<?, ?> entry) {
      return contentsOfAll(Arrays.asList(entry.getKey(), entry.getValue()));
    } else if (value instanceof Set<?> set) {
      return new HashSet<>(contentsOfAll(set));
    } else if (value instanceof Collection || value.getClass().isArray()) {
      return contentsOfAll(ClientJson.elements(value));
    } else if (ClientJson.isJdk(value.getClass())) {
      return value;
    }
    List<Object> parts = new ArrayList<>(List.of(value.getClass()));
    for (Field field : ClientJson.fields(value.getClass())) {
      if (!Modifier.isTransient(field.getModifiers())) {
        parts.add(contentsOf(field.get(value)));
      }
    }
    return parts;
  }

  private static List<Object> contentsOfAll(Collection<?> values) throws IllegalAccessException {
    List<Object> contents = new ArrayList<>();
    for (Object value : values) {
      contents.add(contentsOf(value));
    }
    return contents;
  }
}
