package baton.steps.calls;

import static baton.abi.FromJson.Bridge.ADDS;
import static baton.abi.FromJson.Bridge.BUILDER_ADDS;
import static baton.abi.FromJson.Bridge.BUILDER_SETS;
import static baton.abi.FromJson.Bridge.BUILDS;
import static baton.abi.FromJson.Bridge.EXPOSES;
import static baton.abi.FromJson.Bridge.SETS;

import baton.abi.FromJson;
import baton.abi.codec.StoredClasses;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Calls a plain class's builder, fluent setters, adders and getters. See {@link FromJson.Bridge}.
 */
final class Bridges {
  private record Key(int role, String field) {}

  private final Map<Key, Method> methods = new HashMap<>();
  private final Map<Class<?>, Map<String, Field>> builderFields = new ConcurrentHashMap<>();

  Bridges(Class<?> type) {
    for (Method method : type.getDeclaredMethods()) {
      if (method.getAnnotation(FromJson.Bridge.class) instanceof FromJson.Bridge bridge) {
        method.setAccessible(true);
        methods.put(new Key(bridge.role(), bridge.field()), method);
      }
    }
  }

  boolean isBuilt(String field) {
    return find(BUILDER_SETS, field) != null || find(BUILDER_ADDS, field) != null;
  }

  boolean canSet(String field) {
    return find(SETS, field) != null || find(ADDS, field) != null;
  }

  /** Such a collection may have had elements already, so it must be compared afterwards. */
  boolean isAddedTo(String field) {
    return find(BUILDER_ADDS, field) != null;
  }

  /**
   * Takes what the class's maker gave, which is the object itself unless it has a builder. In an
   * exact call the builder is not given what it has already, as {@link PlainClass#make} explains.
   */
  Object build(Object made, List<String> fields, Map<String, Object> values, boolean isExact)
      throws ReflectiveOperationException {
    if (!(find(BUILDS, "") instanceof Method build)) {
      return made;
    }
    Object builder = made;
    for (String field : fields) {
      if (!(isExact && builderHas(builder, field, fields, values))) {
        builder = give(builder, BUILDER_SETS, BUILDER_ADDS, field, values.get(field));
      }
    }
    return build.invoke(null, builder);
  }

  /** False if the builder has any other state, in which a method could note its call. */
  private boolean builderHas(
      Object builder, String name, List<String> left, Map<String, Object> values)
      throws IllegalAccessException {
    Map<String, Field> state =
        builder == null
            ? Map.of()
            : builderFields.computeIfAbsent(builder.getClass(), StoredClasses::fieldsOf);
    return state.get(name) instanceof Field field
        && find(BUILDER_SETS, name) instanceof Method setter
        && setter.getParameterTypes()[1].isAssignableFrom(field.getType())
        && isInPlace(field, builder, values.get(name))
        && state.keySet().stream()
            .allMatch(each -> isBuilt(each) || (values.containsKey(each) && !left.contains(each)));
  }

  /** Whether the value is a null or a scalar that the field has already. */
  static boolean isInPlace(Field field, Object owner, Object value) throws IllegalAccessException {
    return switch (value) {
      case null -> field.get(owner) == null;
      case String _, Enum<?> _, Boolean _, Character _ -> value.equals(field.get(owner));
      case Number _ -> !StoredClasses.isOwn(value.getClass()) && value.equals(field.get(owner));
      default -> false;
    };
  }

  /** Returns the object to go on with, whose field must be compared afterwards. */
  Object set(Object made, String field, Object value) throws ReflectiveOperationException {
    Object next = give(made, SETS, ADDS, field, value);
    return next != null && next.getClass() == made.getClass() ? next : made;
  }

  /** What the field's getter returns, or null if it has none. */
  Object exposed(Object made, String field) throws ReflectiveOperationException {
    return find(EXPOSES, field) instanceof Method getter ? getter.invoke(null, made) : null;
  }

  private Object give(Object target, int sets, int adds, String field, Object value)
      throws ReflectiveOperationException {
    if (find(sets, field) instanceof Method setter) {
      return call(setter, target, field, value);
    }
    Object next = target;
    if (find(adds, field) instanceof Method adder && value instanceof Collection<?> elements) {
      for (Object element : elements) {
        next = call(adder, next, field, element);
      }
    }
    return next;
  }

  private static Object call(Method method, Object target, String field, Object value)
      throws ReflectiveOperationException {
    return method.invoke(
        null, target, Conversions.convert(field, value, method.getParameters()[1]));
  }

  private Method find(int role, String field) {
    return methods.isEmpty() ? null : methods.get(new Key(role, field));
  }
}
