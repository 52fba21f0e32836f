package baton.client;

import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** How a worker gives a field's value to a parameter of another type. */
final class ParameterTypes {
  private ParameterTypes() {}

  static boolean mayTake(Class<?> parameter, Class<?> field) {
    return familyOf(parameter) == familyOf(field)
        || takesAsItIs(parameter, field)
        || field == Optional.class;
  }

  static boolean takesAsItIs(Class<?> parameter, Class<?> field) {
    return boxed(parameter).isAssignableFrom(boxed(field));
  }

  /** A value that has no such form stays as it is, so that the call by reflection fails. */
  static Object convert(Object value, Class<?> parameter) {
    if (value == null || boxed(parameter).isInstance(value)) {
      return value;
    } else if (value instanceof Optional<?> optional) {
      return convert(optional.orElse(null), parameter);
    } else if (value instanceof Number) {
      return ClientJson.MAPPER.convertValue(value, parameter);
    } else if (value instanceof Map<?, ?> map) {
      return new LinkedHashMap<>(map);
    } else if (familyOf(value.getClass()) != Iterable.class) {
      return value;
    }
    List<?> elements = new ArrayList<>(ClientJson.elements(value));
    if (!parameter.isArray()) {
      return Set.class.isAssignableFrom(parameter) ? new LinkedHashSet<>(elements) : elements;
    }
    Object array = Array.newInstance(parameter.getComponentType(), elements.size());
    for (int i = 0; i < elements.size(); i++) {
      Array.set(array, i, elements.get(i));
    }
    return array;
  }

  private static Class<?> familyOf(Class<?> type) {
    for (Class<?> family : List.of(Number.class, Iterable.class, Map.class)) {
      if (family.isAssignableFrom(boxed(type))) {
        return family;
      }
    }
    return type.isArray() ? Iterable.class : boxed(type);
  }

  private static Class<?> boxed(Class<?> type) {
    return MethodType.methodType(type).wrap().returnType();
  }
}
