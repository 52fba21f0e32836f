package baton.client;

import baton.client.CallDigests.Place;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;

/**
 * Finds the maps whose keys and values one call passes apart. A retry may have those in another
 * order, but only together. A view is paired with the other view of its map, or else with a copy of
 * that in the map's order. So the entries of a pair are just what the workflow could zip.
 */
final class SplitMaps {
  /** No view of the JDK's lies deeper, even within several wrappers. */
  private static final int MAX_WRAPPERS = 8;

  /** Where a call has the keys and the values of a map. */
  record Pair(Place keys, Place values, Map<?, ?> map) {}

  private record Passed(Place place, Collection<?> elements, boolean mayBeView) {}

  /** The keys or the values of a map. */
  private record Half(Address map, boolean isKeys) {}

  /** Of equal collections one is enough, so a call has no more pairs than views. */
  private static final BinaryOperator<Place> FIRST =
      BinaryOperator.minBy(Comparator.comparing(Place::toString));

  private final Map<Integer, List<Passed>> bySize = new HashMap<>();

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
  void add(Place place, Collection<?> collection, boolean mayBeView) {
    if (collection.size() > 1) {
      bySize
          .computeIfAbsent(collection.size(), unused -> new ArrayList<>())
          .add(new Passed(place, collection, mayBeView));
    }
  }

  /** A pair may come twice. */
  List<Pair> pairs() {
    return bySize.values().stream()
        .filter(alike -> alike.size() > 1)
        .flatMap(alike -> pairsAmong(alike).stream())
        .toList();
  }

  private static List<Pair> pairsAmong(List<Passed> alike) {
    Map<Half, Place> views = new HashMap<>();
    for (Passed each : alike) {
      Map<?, ?> map = each.mayBeView ? mapBehind(each.elements) : null;
      if (map != null && map.size() == each.elements.size()) {
        Half half = new Half(new Address(map), each.elements instanceof Set);
        views.merge(half, each.place, FIRST);
      }
    }
    List<Pair> pairs = new ArrayList<>();
    if (views.isEmpty()) {
      return pairs;
    }
    Map<List<Object>, Place> copies = new HashMap<>();
    alike.forEach(each -> copies.merge(tokensOf(each.elements), each.place, FIRST));
    views.forEach(
        (half, own) -> {
          Map<?, ?> map = (Map<?, ?>) half.map.object;
          Place other = views.get(new Half(half.map, !half.isKeys));
          if (other == null) {
            other = copies.get(tokensOf(half.isKeys ? map.values() : map.keySet()));
          }
          if (other != null) {
            pairs.add(half.isKeys ? new Pair(own, other, map) : new Pair(other, own, map));
          }
        });
    return pairs;
  }

  /**
   * What a view hides may be anything, even a cycle, so only scalars are compared by value. A copy
   * may have widened its numbers.
   */
  private static List<Object> tokensOf(Collection<?> elements) {
    List<Object> tokens = new ArrayList<>();
    for (Object each : elements) {
      boolean isScalar = each instanceof Comparable && ClientJson.isJdk(each.getClass());
      tokens.add(!isScalar ? new Address(each) : each instanceof Number ? each.toString() : each);
    }
    return tokens;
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
