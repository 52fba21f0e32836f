package baton.abi.journal;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps a value for each of some objects, for as long as they live. Safe for many threads. */
final class WeakTable<V> {
  private final Map<MarkWord.Key, V> values = new ConcurrentHashMap<>();
  private final ReferenceQueue<Object> collected = new ReferenceQueue<>();

  /** Null if there is none. */
  V get(Object object) {
    return values.isEmpty() ? null : values.get(new MarkWord.Key(object, null));
  }

  void put(Object object, V value) {
    for (Reference<?> gone = collected.poll(); gone != null; gone = collected.poll()) {
      values.remove(gone);
    }
    values.put(new MarkWord.Key(object, collected), value);
  }
}
