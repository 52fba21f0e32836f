package baton.client;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the maps whose keys and values one call passes apart. A retry may have those in another
 * order, but only together. So a map counts if the call has a view of it, and all of its keys and
 * all of its values as collections, of which one may be a copy.
 */
final class SplitMaps {
  /** No view of the JDK's lies deeper, even within several wrappers. */
  private static final int MAX_WRAPPERS = 8;

  private final Map<Integer, List<Collection<?>>> collectionsBySize = new HashMap<>();
  private final List<Collection<?>> possibleViews = new ArrayList<>();

  /** An object, compared by its address. */
  private record Address(Object object) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Address that && that.object == object;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(object);
    }
  }

  /** Takes note of one of the call's collections. One element has only one order. */
  void add(Collection<?> collection, boolean mayBeView) {
    if (collection.size() > 1) {
      collectionsBySize
          .computeIfAbsent(collection.size(), unused -> new ArrayList<>())
          .add(collection);
      if (mayBeView) {
        possibleViews.add(collection);
      }
    }
  }

  /** It has a map once for each of its views. */
  List<Map<?, ?>> passedApart() {
    List<Map<?, ?>> maps = new ArrayList<>();
    Map<Integer, Set<Map<Object, Integer>>> talliesBySize = new HashMap<>();
    for (Collection<?> view : possibleViews) {
      List<Collection<?>> alike = collectionsBySize.getOrDefault(view.size(), List.of());
      Map<?, ?> map = alike.size() > 1 ? mapBehind(view) : null;
      if (map != null && map.size() == view.size()) {
        Set<Map<Object, Integer>> tallies =
            talliesBySize.computeIfAbsent(
                view.size(),
                unused -> alike.stream().map(SplitMaps::tallyOf).collect(Collectors.toSet()));
        if (tallies.contains(tallyOf(map.keySet())) && tallies.contains(tallyOf(map.values()))) {
          maps.add(map);
        }
      }
    }
    return maps;
  }

  /** What a view hides may be anything, even a cycle, so only scalars are compared by value. */
  private static Map<Object, Integer> tallyOf(Collection<?> elements) {
    Map<Object, Integer> counts = new HashMap<>();
    for (Object each : elements) {
      boolean isScalar = each instanceof Comparable && ClientJson.isJdk(each.getClass());
      counts.merge(isScalar ? each : new Address(each), 1, Integer::sum);
    }
    return counts;
  }

  /** Null if it is no view. Each holds its map in a field, or another view that it wraps. */
  private static Map<?, ?> mapBehind(Collection<?> view) {
    Object inner = view;
    for (int depth = 0; depth < MAX_WRAPPERS && inner instanceof Collection; depth++) {
      Field field = inner instanceof List ? null : contentsOf(inner.getClass());
      inner = field == null ? null : PrivateFields.read(field, inner);
    }
    return inner instanceof Map<?, ?> map ? map : null;
  }

  private static Field contentsOf(Class<?> view) {
    for (Class<?> type = view; type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (Modifier.isFinal(field.getModifiers())
            && !Modifier.isStatic(field.getModifiers())
            && (Map.class.isAssignableFrom(field.getType())
                || Collection.class.isAssignableFrom(field.getType()))) {
          return field;
        }
      }
    }
    return null;
  }
}
