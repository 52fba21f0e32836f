package baton.steps.calls;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/** The collections that arguments arrive in. A declared type gets the first kind that fits it. */
final class Containers {
  record Kind<T>(Class<?> type, Supplier<T> maker, boolean allowsNull) {}

  private static final List<Kind<Collection<Object>>> COLLECTIONS =
      List.of(
          new Kind<>(ArrayList.class, ArrayList::new, true),
          new Kind<>(LinkedHashSet.class, LinkedHashSet::new, true),
          new Kind<>(ArrayDeque.class, ArrayDeque::new, false),
          new Kind<>(TreeSet.class, TreeSet::new, false),
          new Kind<>(LinkedList.class, LinkedList::new, true),
          new Kind<>(PriorityQueue.class, PriorityQueue::new, false));

  private static final List<Kind<Map<Object, Object>>> MAPS =
      List.of(
          new Kind<>(LinkedHashMap.class, LinkedHashMap::new, true),
          new Kind<>(TreeMap.class, TreeMap::new, true));

  private Containers() {}

  /** Null if no kind fits. */
  static Kind<Collection<Object>> collectionFor(Class<?> declared) {
    return firstFit(COLLECTIONS, declared);
  }

  /** Null if no kind fits. */
  static Kind<Map<Object, Object>> mapFor(Class<?> declared) {
    return firstFit(MAPS, declared);
  }

  private static <T> Kind<T> firstFit(List<Kind<T>> kinds, Class<?> declared) {
    for (Kind<T> kind : kinds) {
      if (declared.isAssignableFrom(kind.type)) {
        return kind;
      }
    }
    return null;
  }
}
