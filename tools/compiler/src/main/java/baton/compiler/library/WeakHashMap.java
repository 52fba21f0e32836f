package baton.compiler.library;

import java.util.HashMap;

/**
 * Takes the place of the JDK's class in dependencies. Java never promises to drop a key, and this
 * never does.
 */
public class WeakHashMap<K, V> extends HashMap<K, V> {
  public WeakHashMap() {}

  public WeakHashMap(int capacity) {
    super(capacity);
  }
}
