package baton.abi.jdk;

import baton.abi.Replaces;
import baton.abi.charges.Printing;
import baton.abi.util.ArrayList;
import baton.abi.util.HashMap;
import baton.abi.util.HashSet;
import baton.abi.util.ReadOnlyMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collector;
import java.util.stream.Collectors;

/** The collectors that choose their own collection, made to choose a stand-in. */
public final class Collecting {
  private Collecting() {}

  @Replaces(Collectors.class)
  public static <T> Collector<T, ?, List<T>> toList() {
    return Collectors.toCollection(ArrayList::new);
  }

  @Replaces(Collectors.class)
  public static <T> Collector<T, ?, Set<T>> toSet() {
    return Collectors.toCollection(HashSet::new);
  }

  @Replaces(Collectors.class)
  public static <T> Collector<T, ?, Set<?>> toUnmodifiableSet() {
    return Collectors.collectingAndThen(toSet(), Factories::copyOf);
  }

  @Replaces(Collectors.class)
  public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(
      Function<T, K> keyOf, Function<T, V> valueOf) {
    return Collector.of(
        HashMap::new,
        (map, element) -> putNew(map, keyOf.apply(element), valueOf.apply(element)),
        (map, more) -> {
          more.forEach((key, value) -> putNew(map, key, value));
          return map;
        });
  }

  @Replaces(Collectors.class)
  public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(
      Function<T, K> keyOf, Function<T, V> valueOf, BinaryOperator<V> merge) {
    return Collectors.toMap(keyOf, valueOf, merge, HashMap::new);
  }

  @Replaces(Collectors.class)
  public static <T, K, V> Collector<T, ?, Map<?, ?>> toUnmodifiableMap(
      Function<T, K> keyOf, Function<T, V> valueOf) {
    return Collectors.collectingAndThen(toMap(keyOf, valueOf), Factories::copyOf);
  }

  @Replaces(Collectors.class)
  public static <T, K, V> Collector<T, ?, Map<?, ?>> toUnmodifiableMap(
      Function<T, K> keyOf, Function<T, V> valueOf, BinaryOperator<V> merge) {
    return Collectors.collectingAndThen(toMap(keyOf, valueOf, merge), Factories::copyOf);
  }

  @Replaces(Collectors.class)
  public static <T, K> Collector<T, ?, Map<K, List<T>>> groupingBy(Function<T, K> keyOf) {
    return groupingBy(keyOf, toList());
  }

  @Replaces(Collectors.class)
  public static <T, K, A, D> Collector<T, ?, Map<K, D>> groupingBy(
      Function<T, K> keyOf, Collector<T, A, D> downstream) {
    return Collectors.groupingBy(keyOf, HashMap::new, downstream);
  }

  @Replaces(Collectors.class)
  public static <T> Collector<T, ?, Map<Boolean, List<T>>> partitioningBy(Predicate<T> test) {
    return partitioningBy(test, toList());
  }

  @Replaces(Collectors.class)
  public static <T, A, D> Collector<T, ?, Map<Boolean, D>> partitioningBy(
      Predicate<T> test, Collector<T, A, D> downstream) {
    return Collectors.collectingAndThen(
        Collectors.partitioningBy(test, downstream), ReadOnlyMap::ofParts);
  }

  private static <K, V> void putNew(Map<K, V> map, K key, V value) {
    V earlier = map.putIfAbsent(key, Objects.requireNonNull(value));
    if (earlier != null) {
      throw new IllegalStateException(
          "Duplicate key "
              + Printing.inMessage(key)
              + " (attempted merging values "
              + Printing.inMessage(earlier)
              + " and "
              + Printing.inMessage(value)
              + ")");
    }
  }
}
