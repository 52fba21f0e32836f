package baton.abi.jdk;

import baton.abi.Replaces;
import baton.abi.charges.Chains;
import baton.abi.charges.Printing;
import baton.abi.util.ArrayList;
import baton.abi.util.ArrayView;
import baton.abi.util.HashMap;
import baton.abi.util.HashSet;
import baton.abi.util.LastInFirstOut;
import baton.abi.util.ListView;
import baton.abi.util.ReadOnlyCollection;
import baton.abi.util.ReadOnlyCollection.Style;
import baton.abi.util.ReadOnlyMap;
import baton.abi.util.ReadOnlySet;
import baton.abi.util.SetFromMap;
import baton.abi.util.TrackedMap;
import baton.abi.util.TreeMap;
import baton.abi.util.TreeSet;
import baton.abi.values.Context;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.Enumeration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;

/** The JDK's methods that make a collection or a view. Sets and maps keep their given order. */
public final class Factories {
  private static final Class<?> SINGLETON_LIST = Collections.singletonList(0).getClass();

  private Factories() {}

  /** The compiler gathers the arguments of every {@code Set.of} into an array. */
  public static Set<Object> setOf(Object[] elements) {
    Set<Object> set = new HashSet<>();
    for (Object element : elements) {
      if (!set.add(Objects.requireNonNull(element))) {
        throw new IllegalArgumentException("duplicate element: " + Printing.inMessage(element));
      }
    }
    return new ReadOnlySet<>(set, Style.IMMUTABLE);
  }

  /** The compiler gathers the keys and values of every {@code Map.of} into an array. */
  public static Map<Object, Object> mapOf(Object[] parts) {
    Map<Object, Object> map = new HashMap<>();
    for (int i = 0; i < parts.length; i += 2) {
      if (map.put(Objects.requireNonNull(parts[i]), Objects.requireNonNull(parts[i + 1])) != null) {
        throw new IllegalArgumentException("duplicate key: " + Printing.inMessage(parts[i]));
      }
    }
    return new ReadOnlyMap<>(map, true);
  }

  @Replaces(Map.class)
  public static Map<Object, Object> ofEntries(Map.Entry<?, ?>[] entries) {
    Object[] parts = new Object[2 * entries.length];
    Arrays.setAll(parts, i -> i % 2 == 0 ? entries[i / 2].getKey() : entries[i / 2].getValue());
    return mapOf(parts);
  }

  @Replaces(Set.class)
  public static Set<?> copyOf(Collection<?> elements) {
    return elements instanceof ReadOnlySet<?> set && set.isImmutable()
        ? set
        : setOf(new HashSet<>(elements).toArray());
  }

  @Replaces(Map.class)
  public static Map<?, ?> copyOf(Map<?, ?> entries) {
    return entries instanceof ReadOnlyMap<?, ?> map && map.isImmutable()
        ? map
        : ofEntries(entries.entrySet().toArray(new Map.Entry<?, ?>[0]));
  }

  @Replaces(Arrays.class)
  public static List<Object> asList(Object[] array) {
    return new ArrayView<>(array);
  }

  @Replaces(List.class)
  public static <E> List<E> reversed(List<E> list) {
    return list.getClass().getModule().isNamed() ? ListView.reversed(list) : list.reversed();
  }

  /** A part of these two lists cannot be stored, since its class hides what it is a part of. */
  @Replaces(List.class)
  public static <E> List<E> subList(List<E> list, int from, int to) {
    List<E> part = list.subList(from, to);
    if (list.getClass() != SINGLETON_LIST && list != Collections.<E>emptyList()) {
      return part;
    }
    return Collections.nCopies(part.size(), part.isEmpty() ? null : part.getFirst());
  }

  @Replaces(Collections.class)
  public static <E> ArrayList<E> list(Enumeration<E> elements) {
    return new ArrayList<>(Collections.list(elements));
  }

  @Replaces(Collections.class)
  public static <E> List<E> unmodifiableList(List<E> list) {
    return ListView.readOnly(list);
  }

  @Replaces(Collections.class)
  public static <E> Collection<E> unmodifiableCollection(Collection<E> elements) {
    return ReadOnlyCollection.isView(elements, ReadOnlyCollection.class)
        ? elements
        : new ReadOnlyCollection<>(elements, Style.VIEW);
  }

  @Replaces(Collections.class)
  public static <E> SequencedCollection<E> unmodifiableSequencedCollection(
      SequencedCollection<E> elements) {
    return (SequencedCollection<E>) unmodifiableCollection(elements);
  }

  @Replaces(Collections.class)
  public static <E> Set<E> unmodifiableSet(Set<E> set) {
    return ReadOnlyCollection.isView(set, ReadOnlySet.class)
        ? set
        : new ReadOnlySet<>(set, Style.VIEW);
  }

  @Replaces(Collections.class)
  public static <E> SequencedSet<E> unmodifiableSequencedSet(SequencedSet<E> set) {
    return (SequencedSet<E>) unmodifiableSet(set);
  }

  @Replaces(Collections.class)
  public static <K, V> Map<K, V> unmodifiableMap(Map<K, V> map) {
    return map instanceof ReadOnlyMap<K, V> view && !view.isImmutable()
        ? map
        : new ReadOnlyMap<>(map, false);
  }

  @Replaces(Collections.class)
  public static <K, V> SequencedMap<K, V> unmodifiableSequencedMap(SequencedMap<K, V> map) {
    return (SequencedMap<K, V>) unmodifiableMap(map);
  }

  @Replaces(Collections.class)
  public static <E> SortedSet<E> unmodifiableSortedSet(SortedSet<E> set) {
    return set instanceof TreeSet<E> tree
        ? TreeSet.readOnly(tree)
        : Collections.unmodifiableSortedSet(requireNoView(set));
  }

  @Replaces(Collections.class)
  public static <E> NavigableSet<E> unmodifiableNavigableSet(NavigableSet<E> set) {
    return set instanceof TreeSet<E> tree
        ? TreeSet.readOnly(tree)
        : Collections.unmodifiableNavigableSet(requireNoView(set));
  }

  @Replaces(Collections.class)
  public static <K, V> SortedMap<K, V> unmodifiableSortedMap(SortedMap<K, V> map) {
    return map instanceof TreeMap<K, V> tree
        ? TreeMap.readOnly(tree)
        : Collections.unmodifiableSortedMap(requireNoView(map));
  }

  @Replaces(Collections.class)
  public static <K, V> NavigableMap<K, V> unmodifiableNavigableMap(NavigableMap<K, V> map) {
    return map instanceof TreeMap<K, V> tree
        ? TreeMap.readOnly(tree)
        : Collections.unmodifiableNavigableMap(requireNoView(map));
  }

  @Replaces(Collections.class)
  public static <E> SortedSet<E> emptySortedSet() {
    return TreeSet.readOnly(new TreeSet<E>());
  }

  @Replaces(Collections.class)
  public static <E> NavigableSet<E> emptyNavigableSet() {
    return TreeSet.readOnly(new TreeSet<E>());
  }

  @Replaces(Collections.class)
  public static <K, V> SortedMap<K, V> emptySortedMap() {
    return TreeMap.readOnly(new TreeMap<K, V>());
  }

  @Replaces(Collections.class)
  public static <K, V> NavigableMap<K, V> emptyNavigableMap() {
    return TreeMap.readOnly(new TreeMap<K, V>());
  }

  @Replaces(Collections.class)
  public static <E> Set<E> newSetFromMap(Map<E, Boolean> map) {
    return map instanceof TrackedMap<E, Boolean> tracked
        ? new SetFromMap<>(tracked)
        : Collections.newSetFromMap(map);
  }

  @Replaces(Collections.class)
  public static <E> Queue<E> asLifoQueue(Deque<E> deque) {
    return new LastInFirstOut<>(deque);
  }

  /**
   * Refuses a view of a view. The JDK's views of an application's own sorted class are not counted
   * towards the limit on depth, so they could otherwise nest until the stack overflows.
   */
  private static <T> T requireNoView(T sorted) {
    if (Chains.isOfTheJdk(sorted)) {
      throw Context.current()
          .meter
          .unsupported("a view of a view of the application's own sorted collection");
    }
    return sorted;
  }
}
