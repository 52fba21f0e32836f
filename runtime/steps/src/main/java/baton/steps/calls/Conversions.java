package baton.steps.calls;

import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Parameter;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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
  static Object convert(String name, Object value, Parameter parameter)
      throws InvocationTargetException {
    Object converted = convert(name, value, parameter.getType());
    // The field's elements may be of another class than the parameter's, which no cast would show.
    if (converted instanceof Collection<?> elements
        && elementClassOf(parameter) instanceof Class<?> element
        && !elements.stream().allMatch(each -> each == null || element.isInstance(each))) {
      List<Object> fitting = new ArrayList<>();
      for (Object each : elements) {
        fitting.add(convert(name, each, element));
      }
      return convert(name, elementsOf(fitting), parameter.getType());
    }
    return converted;
  }

  /**
   * Null unless the parameter is one of the JDK's collections, of a class without type arguments.
   */
  private static Class<?> elementClassOf(Parameter parameter) {
    try {
      return parameter.getType().getClassLoader() == null
              && parameter.getParameterizedType() instanceof ParameterizedType type
              && type.getActualTypeArguments()[0] instanceof Class<?> element
          ? element
          : null;
    } catch (TypeNotPresentException pruned) {
      return null;
    }
  }

  private static Object convert(String name, Object value, Class<?> type)
      throws InvocationTargetException {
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
    } else if (elements != null && type == Set.class) {
      return setOf(elements);
    }
    throw misfit(name);
  }

  private static Collection<Object> setOf(List<?> elements) throws InvocationTargetException {
    Collection<Object> set = Containers.collectionFor(Set.class).maker().apply(Object.class);
    try {
      set.addAll(elements);
      return set;
    } catch (RuntimeException fromHashOrEquals) {
      throw new InvocationTargetException(fromHashOrEquals);
    }
  }

  private static InvocationTargetException misfit(String name) {
    return new InvocationTargetException(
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
