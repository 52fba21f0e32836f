package baton.client;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import sun.reflect.ReflectionFactory;

/** Makes objects without running their constructors, which have already run on a worker. */
final class Instantiator {
  private static final Map<Class<?>, Constructor<?>> MAKERS = new ConcurrentHashMap<>();

  private Instantiator() {}

  static Object of(Class<?> type) throws ReflectiveOperationException {
    return MAKERS
        .computeIfAbsent(type, unused -> borrow(type, Object.class.getConstructors()[0]))
        .newInstance();
  }

  static Object withFields(Class<?> type, Map<String, Field> fields, Map<String, Object> values)
      throws ReflectiveOperationException {
    Object object = of(type);
    for (Map.Entry<String, Object> each : values.entrySet()) {
      fields.get(each.getKey()).set(object, each.getValue());
    }
    return object;
  }

  /** Makes a {@code type} by running only the constructor of one of its superclasses. */
  static Constructor<?> borrow(Class<?> type, Constructor<?> inherited) {
    return ReflectionFactory.getReflectionFactory().newConstructorForSerialization(type, inherited);
  }
}
