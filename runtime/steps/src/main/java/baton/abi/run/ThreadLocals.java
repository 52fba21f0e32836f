package baton.abi.run;

import baton.abi.jar.Loading;
import baton.abi.values.Context;
import java.util.Map;

/**
 * The values of dependencies' thread-locals. They are neither sent nor stored, so all must have
 * been removed whenever control leaves an entity. Each request then finds none, as in a plain run.
 */
public final class ThreadLocals {
  private ThreadLocals() {}

  public static boolean isSet(Object key) {
    return values().containsKey(key);
  }

  public static Object get(Object key) {
    return values().get(key);
  }

  public static void set(Object key, Object value) {
    if (Loading.isUnderWay()) {
      throw Context.current().meter.unsupported("a static initialiser sets a ThreadLocal");
    }
    values().put(key, value);
  }

  public static void remove(Object key) {
    values().remove(key);
  }

  private static Map<Object, Object> values() {
    return Context.current().values.threadLocals();
  }
}
