package baton;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/**
 * The uncompiled meaning of an {@link Index}: each group is one {@code TreeMap} of the current
 * {@link World}. The compiler puts a class with the same methods in its place. Paths and keys are
 * encoded by {@link IndexKeys}.
 */
final class IndexStore {
  private IndexStore() {}

  /** Null if there is none. */
  static Object get(String path, String key) {
    return World.current().entriesOf(path).get(key);
  }

  /** Returns false, and changes nothing, if the key is taken and is not to be replaced. */
  static boolean put(String path, String key, Object value, boolean replaces) {
    World world = World.current();
    IndexValues.check(
        value,
        problem -> world.aborting(new Unsupported(problem)),
        problem -> world.aborting(new LimitExceeded(problem)));
    world.refuseIfReadOnly();
    if (world.entriesOf(path).containsKey(key) && !replaces) {
      return false;
    }
    world.setEntry(path, key, value);
    return true;
  }

  static Page<Object> page(String path, String from, String before, boolean isReversed, int limit) {
    List<Object> values = new ArrayList<>();
    String last = null;
    for (Map.Entry<String, Object> entry : range(path, from, before, isReversed).entrySet()) {
      if (values.size() == limit) {
        return new Page<>(List.copyOf(values), IndexKeys.toCursor(last));
      }
      values.add(entry.getValue());
      last = entry.getKey();
    }
    return new Page<>(List.copyOf(values), null);
  }

  static List<Object> take(String path, String from, String before, boolean isReversed, int limit) {
    NavigableMap<String, Object> range = range(path, from, before, isReversed);
    List<Object> values = new ArrayList<>();
    while (values.size() < limit && !range.isEmpty()) {
      values.add(range.firstEntry().getValue());
      World.current().setEntry(path, range.firstKey(), null);
    }
    return List.copyOf(values);
  }

  private static NavigableMap<String, Object> range(
      String path, String from, String before, boolean isReversed) {
    NavigableMap<String, Object> entries = World.current().entriesOf(path);
    if (from.compareTo(before) >= 0) {
      return Collections.emptyNavigableMap();
    }
    NavigableMap<String, Object> range = entries.subMap(from, true, before, false);
    return isReversed ? range.descendingMap() : range;
  }
}
