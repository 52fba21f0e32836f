package baton.steps.calls;

import baton.abi.codec.StoredClasses;
import java.lang.reflect.Field;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Reads the contents of Kotlin's collections and of the substitutes for the JDK's, which are stored
 * by their fields like any class in the jar. It calls none of their methods, since some of those
 * write. Another release of Kotlin may have other fields, and then nothing is read.
 */
final class LibraryCollections {
  /** A map's contents, which need no hash code of the application's to be listed. */
  record Entries(List<? extends Map.Entry<?, ?>> all) {}

  private static final String ARRAY_AS_LIST = "kotlin.collections.ArraysKt___ArraysJvmKt$asList$";

  private LibraryCollections() {}

  /** A collection, an array, a map or {@link Entries} with the value's contents, or else null. */
  static Object contentsOf(Object value) {
    String name = value == null ? "" : value.getClass().getName();
    return switch (name) {
      case "kotlin.collections.EmptyList", "kotlin.collections.EmptySet" -> List.of();
      case "kotlin.collections.EmptyMap" -> Map.of();
      case "baton.library.ConcurrentHashMap", "kotlin.enums.EnumEntriesList" ->
          read(value, "entries");
      case "baton.library.CopyOnWriteArrayList",
          "baton.library.SynchronizedCollection",
          "baton.library.SynchronizedList",
          "baton.library.SynchronizedRandomAccessList",
          "baton.library.SynchronizedSet" ->
          read(value, "elements");
      case "baton.library.SynchronizedMap",
          "kotlin.collections.MapWithDefaultImpl",
          "kotlin.collections.MutableMapWithDefaultImpl" ->
          read(value, "map");
      case "baton.library.ConcurrentHashMap$KeySetView" -> keysOf(read(value, "map"));
      case "kotlin.collections.builders.SetBuilder", "kotlin.collections.builders.MapBuilderKeys" ->
          keysOf(read(value, "backing"));
      case "kotlin.collections.ReversedList", "kotlin.collections.ReversedListReadOnly" ->
          reversed(read(value, "delegate"));
      case "kotlin.collections.builders.ListBuilder" ->
          ring(read(value, "backing"), 0, read(value, "length"));
      case "kotlin.collections.ArrayDeque" ->
          ring(read(value, "elementData"), read(value, "head"), read(value, "size"));
      case "kotlin.collections.builders.MapBuilder" -> entriesOfBuilder(value);
      default -> name.startsWith(ARRAY_AS_LIST) ? read(value, "$this_asList") : null;
    };
  }

  private static Object keysOf(Object map) {
    return switch (contentsOf(map)) {
      case Map<?, ?> contents -> contents.keySet();
      case Entries entries -> entries.all.stream().map(Map.Entry::getKey).toList();
      case null, default -> null;
    };
  }

  private static List<?> reversed(Object list) {
    Object contents =
        list == null || StoredClasses.isOwn(list.getClass()) ? contentsOf(list) : list;
    return contents instanceof List<?> elements && !StateJson.isStale(elements)
        ? Arrays.asList(elements.toArray()).reversed()
        : null;
  }

  private static List<Object> ring(Object array, Object head, Object size) {
    return array instanceof Object[] slots
            && head instanceof Integer first
            && size instanceof Integer count
        ? IntStream.range(0, count).mapToObj(i -> slots[(first + i) % slots.length]).toList()
        : null;
  }

  /** A removed entry keeps its place, with a negative presence. */
  private static Entries entriesOfBuilder(Object map) {
    if (!(read(map, "keysArray") instanceof Object[] keys
        && read(map, "presenceArray") instanceof int[] presence
        && read(map, "length") instanceof Integer length
        && StateJson.FIELDS.get(map.getClass()).containsKey("valuesArray"))) {
      return null;
    }
    Object[] values = read(map, "valuesArray") instanceof Object[] made ? made : new Object[length];
    return new Entries(
        IntStream.range(0, length)
            .filter(i -> presence[i] >= 0)
            .mapToObj(i -> new AbstractMap.SimpleImmutableEntry<>(keys[i], values[i]))
            .toList());
  }

  /** Null if there is no such field. */
  private static Object read(Object owner, String name) {
    return StateJson.FIELDS.get(owner.getClass()).get(name) instanceof Field field
        ? StoredClasses.read(field, owner)
        : null;
  }
}
