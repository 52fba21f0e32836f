package baton.steps.calls;

import baton.abi.util.ArrayDeque;
import baton.abi.util.ArrayList;
import baton.abi.util.EnumMap;
import baton.abi.util.EnumSet;
import baton.abi.util.LinkedHashMap;
import baton.abi.util.LinkedHashSet;
import baton.abi.util.LinkedList;
import baton.abi.util.PriorityQueue;
import baton.abi.util.Stack;
import baton.abi.util.TreeMap;
import baton.abi.util.TreeSet;
import baton.abi.util.Vector;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Makes the collections for a workflow's arguments. A declared type gets the first class in the
 * list that fits it. Compiled code names the stand-ins, so the JDK's own classes are listed only
 * for code that has not been compiled, whose calls are only checked. See {@link UncompiledCalls}.
 */
final class Containers {
  /** The maker is given the class of the elements or keys. */
  record Kind<T>(Class<?> type, boolean allowsNull, Function<Class<?>, T> maker) {
    Kind(Class<?> type, Supplier<T> maker, boolean allowsNull) {
      this(type, allowsNull, _ -> maker.get());
    }
  }

  private static final List<Kind<Collection<Object>>> COLLECTIONS =
      List.of(
          new Kind<>(ArrayList.class, ArrayList::new, true),
          new Kind<>(LinkedHashSet.class, LinkedHashSet::new, true),
          new Kind<>(ArrayDeque.class, ArrayDeque::new, false),
          new Kind<>(TreeSet.class, TreeSet::new, false),
          new Kind<>(LinkedList.class, LinkedList::new, true),
          new Kind<>(PriorityQueue.class, PriorityQueue::new, false),
          new Kind<>(Vector.class, Vector::new, true),
          new Kind<>(Stack.class, Stack::new, true),
          new Kind<>(EnumSet.class, false, Containers::enumSet),
          new Kind<>(java.util.ArrayList.class, java.util.ArrayList::new, true),
          new Kind<>(java.util.LinkedHashSet.class, java.util.LinkedHashSet::new, true),
          new Kind<>(java.util.ArrayDeque.class, java.util.ArrayDeque::new, false),
          new Kind<>(java.util.TreeSet.class, java.util.TreeSet::new, false),
          new Kind<>(java.util.LinkedList.class, java.util.LinkedList::new, true),
          new Kind<>(java.util.PriorityQueue.class, java.util.PriorityQueue::new, false),
          new Kind<>(java.util.Stack.class, java.util.Stack::new, true),
          new Kind<>(java.util.EnumSet.class, false, Containers::enumSet));

  private static final List<Kind<Map<Object, Object>>> MAPS =
      List.of(
          new Kind<>(LinkedHashMap.class, LinkedHashMap::new, true),
          new Kind<>(TreeMap.class, TreeMap::new, true),
          new Kind<>(EnumMap.class, true, Containers::enumMap),
          new Kind<>(java.util.LinkedHashMap.class, java.util.LinkedHashMap::new, true),
          new Kind<>(java.util.TreeMap.class, java.util.TreeMap::new, true),
          new Kind<>(java.util.EnumMap.class, true, Containers::enumMap));

  private Containers() {}

  /** Null if no kind fits. */
  static Kind<Collection<Object>> collectionFor(Class<?> declared) {
    return firstFit(COLLECTIONS, declared);
  }

  /** Null if no kind fits. */
  static Kind<Map<Object, Object>> mapFor(Class<?> declared) {
    return firstFit(MAPS, declared);
  }

  /** Whether it is a linked set or map itself, and no view of one. */
  static boolean isLinked(Object value) {
    return value instanceof LinkedHashSet
        || value instanceof LinkedHashMap
        || value instanceof java.util.LinkedHashSet
        || value instanceof java.util.LinkedHashMap;
  }

  @SuppressWarnings({"unchecked", "rawtypes"}) // The compiler has seen that it is an enum.
  private static Collection<Object> enumSet(Class<?> type) {
    return EnumSet.noneOf((Class) type);
  }

  @SuppressWarnings({"unchecked", "rawtypes"}) // The compiler has seen that it is an enum.
  private static Map<Object, Object> enumMap(Class<?> type) {
    return new EnumMap(type);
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
