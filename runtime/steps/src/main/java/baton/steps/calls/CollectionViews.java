package baton.steps.calls;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Reads a library's container through the JDK's interfaces. One that serialises itself, as Guava's
 * do, keeps its contents in transient fields, which feeds and exports never show.
 */
public final class CollectionViews {
  /**
   * The methods by which multimaps, tables, sets of ranges and the like give their contents as a
   * map or a collection. The compiler keeps them, though no workflow may call them.
   */
  public static final List<String> METHODS =
      List.of("asMap", "rowMap", "asMapOfRanges", "asRanges", "asList");

  private CollectionViews() {}

  /** A {@link Map}, its entries or a {@link Collection}. Empty if the value is no container. */
  static Optional<Object> of(Object value) {
    if (isContainer(value.getClass())) {
      return Optional.of(value);
    }
    for (String name : METHODS) {
      for (Method method : value.getClass().getMethods()) {
        if (method.getName().equals(name)
            && method.getParameterCount() == 0
            && isContainer(method.getReturnType())) {
          return Optional.ofNullable(invoke(method, value)).map(CollectionViews::withPlainValues);
        }
      }
    }
    return Optional.empty();
  }

  /** A multimap's groups and a table's rows are views too, whose fields are no part of the data. */
  private static Object withPlainValues(Object view) {
    return view instanceof Map<?, ?> map
        ? new LibraryCollections.Entries(
            map.entrySet().stream()
                .map(entry -> new SimpleImmutableEntry<>(entry.getKey(), plain(entry.getValue())))
                .toList())
        : view;
  }

  private static Object plain(Object value) {
    return switch (value) {
      case Map<?, ?> row -> Collections.unmodifiableMap(row);
      case Collection<?> group -> Collections.unmodifiableCollection(group);
      case null, default -> value;
    };
  }

  private static boolean isContainer(Class<?> type) {
    return Map.class.isAssignableFrom(type) || Collection.class.isAssignableFrom(type);
  }

  private static Object invoke(Method method, Object value) {
    try {
      method.setAccessible(true);
      return method.invoke(value);
    } catch (IllegalAccessException | InvocationTargetException e) {
      throw new IllegalStateException(method + " failed", e);
    }
  }
}
