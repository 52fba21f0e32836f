package baton.client;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Spliterator;
import java.util.concurrent.CopyOnWriteArraySet;

/**
 * Orders the elements of a collection that has no order of its own, such as {@code Set.of}, which
 * each JVM lists differently. A worker logs a list unless a set is declared, and a retry must give
 * the same list.
 */
final class StableOrder {
  private StableOrder() {}

  static Collection<?> of(Collection<?> values, JavaType declared) {
    boolean leavesKindOpen =
        declared.hasRawClass(Collection.class) || declared.hasRawClass(Iterable.class);
    if (!leavesKindOpen || hasOwnOrder(values)) {
      return values;
    }
    record Keyed(String key, Object value) {}
    return values.stream()
        .map(value -> new Keyed(sortKeyOf(value, ClientJson.content(declared)), value))
        .sorted(Comparator.comparing(Keyed::key))
        .map(Keyed::value)
        .toList();
  }

  private static boolean hasOwnOrder(Collection<?> values) {
    return values.spliterator().hasCharacteristics(Spliterator.ORDERED)
        || !ClientJson.isJdk(values.getClass())
        || values.getClass().getEnclosingClass() == EnumMap.class
        || values instanceof CopyOnWriteArraySet;
  }

  /** Constants go by their ordinals, so an {@code EnumSet} keeps its order behind any view. */
  private static String sortKeyOf(Object value, JavaType declared) {
    if (value instanceof Enum<?> constant) {
      return Character.toString(constant.ordinal());
    }
    JsonNode json = ClientJson.toJson(value, declared);
    return sortedText(json) + json;
  }

  /** An element may hold sets and maps in turn. */
  private static String sortedText(JsonNode json) {
    List<String> parts = new ArrayList<>();
    for (Map.Entry<String, JsonNode> member : json.properties()) {
      parts.add(member.getKey() + ":" + sortedText(member.getValue()));
    }
    if (json.isArray()) {
      json.forEach(element -> parts.add(sortedText(element)));
    }
    parts.sort(null);
    return json.isContainerNode() ? parts.toString() : json.toString();
  }
}
