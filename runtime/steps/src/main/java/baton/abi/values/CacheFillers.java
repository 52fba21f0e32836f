package baton.abi.values;

import baton.abi.FillsCache;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;

/** Finds the methods that are marked {@link FillsCache}. */
final class CacheFillers {
  private static final ClassValue<Map<Integer, MethodHandle>> BY_NUMBER =
      new ClassValue<>() {
        @Override
        protected Map<Integer, MethodHandle> computeValue(Class<?> type) {
          Map<Integer, MethodHandle> fillers = new HashMap<>();
          if (type.getSuperclass() != null) {
            fillers.putAll(get(type.getSuperclass()));
          }
          for (Method method : type.getDeclaredMethods()) {
            if (method.getAnnotation(FillsCache.class) instanceof FillsCache cache) {
              fillers.put(cache.value(), handleOf(method));
            }
          }
          return fillers;
        }
      };

  private CacheFillers() {}

  /** That very method, even if the object's class overrides it. */
  static MethodHandle of(Object owner, int number) {
    return BY_NUMBER.get(owner.getClass()).get(number);
  }

  private static MethodHandle handleOf(Method method) {
    Class<?> type = method.getDeclaringClass();
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .unreflectSpecial(method, type);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot call " + method, e);
    }
  }
}
