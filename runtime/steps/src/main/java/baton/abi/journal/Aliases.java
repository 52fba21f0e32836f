package baton.abi.journal;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A second name for a frozen object that may, in Java, be another object. What a clone caches has a
 * name of its own, and the name of its source's value as an alias. The alias is stored and sent
 * with the object. Few objects have one, so it is kept in a table and not in a field.
 */
public final class Aliases {
  private static final Map<MarkWord.Key, Long> TABLE = new ConcurrentHashMap<>();
  private static final ReferenceQueue<Object> COLLECTED = new ReferenceQueue<>();

  private Aliases() {}

  /** The alias of the object that has this name, or the name itself if it has none. */
  public static long of(Object value, long name) {
    return !TABLE.isEmpty() && TABLE.get(new MarkWord.Key(value, null)) instanceof Long alias
        ? alias
        : name;
  }

  public static void set(Object value, long alias) {
    for (Reference<?> gone = COLLECTED.poll(); gone != null; gone = COLLECTED.poll()) {
      TABLE.remove(gone);
    }
    TABLE.put(new MarkWord.Key(value, COLLECTED), alias);
  }
}
