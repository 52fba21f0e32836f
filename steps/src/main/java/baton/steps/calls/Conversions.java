package baton.steps.calls;

import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.InvocationTargetException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * JSON has the types of a class's fields, and its constructor may take others: an {@code int} for a
 * {@code long}, a list for a set, or what an optional holds. This turns the one into the other.
 */
final class Conversions {
  private Conversions() {}

  /**
   * Takes the name of the field, for the message.
   *
   * @throws InvocationTargetException with what the request must abort with
   */
  static Object convert(String name, Object value, Class<?> type) throws InvocationTargetException {
    Class<?> boxed = MethodType.methodType(type).wrap().returnType();
    if (value == null ? !type.isPrimitive() : boxed.isInstance(value)) {
      return value;
    } else if (value instanceof Optional<?> optional) {
      return convert(name, optional.orElse(null), type);
    } else if (value instanceof Integer number && boxed == Long.class) {
      return (long) number;
    } else if (value instanceof Long number
        && boxed == Integer.class
        && number == number.intValue()) {
      return number.intValue();
    }
    List<?> elements = elementsOf(value);
    if (elements != null && type.isArray()) {
      Object array = Array.newInstance(type.componentType(), elements.size());
      for (int i = 0; i < elements.size(); i++) {
        Array.set(array, i, convert(name, elements.get(i), type.componentType()));
      }
      return array;
    } else if (type.isInstance(elements)) {
      return elements;
    }
    throw new InvocationTargetException(
        new IllegalArgumentException(
            "'" + name + "' does not fit the parameter of the constructor or setter"));
  }

  /** Null if it is neither a collection nor an array. */
  static List<?> elementsOf(Object value) {
    if (value instanceof Collection<?> collection) {
      return collection.stream().toList();
    } else if (value == null || !value.getClass().isArray()) {
      return null;
    }
    return IntStream.range(0, Array.getLength(value)).mapToObj(i -> Array.get(value, i)).toList();
  }
}
