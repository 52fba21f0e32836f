package baton.review.upgrade;

import baton.abi.run.Sandbox;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tries each stored comparator whose code has changed on the values of all entities, since any
 * entity may pass either to another. A search of the state meets them in any order, so the distinct
 * ones of both are kept.
 *
 * <p>Once those are too many, one of each set of classes stands for the rest. That still shows
 * whether any of the comparators takes any of the values, and only then is the deploy refused.
 */
final class SharedComparators {
  /** A family may always take this much, so that a large one bars no edit to a small one. */
  private static final long BYTES_OF_ANY_KIND = 1 << 20;

  /** The classes of a value that only stands for others are taken from so many of its objects. */
  private static final int OBJECTS_OF_A_SHAPE = 16;

  /** The end of a sentence about the values of a family. */
  record Problem(Class<?> family, String text) {}

  private record Value(Class<?> family, Object was, Object now) {}

  private record Order(Comparator<?> was, Comparator<?> now, Map<Class<?>, Ranking> byFamily) {}

  private final Sandbox old;
  private final Sandbox next;
  private final Map<Object, Value> values = new LinkedHashMap<>();
  private final Map<Object, Order> orders = new LinkedHashMap<>();

  /** By family, and for {@link Comparator}. Each trial counts too, which bounds the time. */
  private final Map<Class<?>, Long> bytesByKind = new HashMap<>();

  private long bytes;

  /** Those that one of the comparators takes. */
  private final Set<Class<?>> comparedFamilies = new LinkedHashSet<>();

  SharedComparators(Sandbox old, Sandbox next) {
    this.old = old;
    this.next = next;
  }

  Optional<Problem> addValue(Class<?> family, Object was, Object now) {
    return add(
        values,
        family,
        was,
        new Value(family, was, now),
        value ->
            orders.values().stream().flatMap(order -> problemOf(order, value, family).stream()));
  }

  Optional<Problem> addComparator(Comparator<?> was, Comparator<?> now) {
    return add(
        orders,
        Comparator.class,
        was,
        new Order(was, now, new HashMap<>()),
        order ->
            values.values().stream()
                .flatMap(value -> problemOf(order, value, Comparator.class).stream()));
  }

  /** One that has a problem is not kept, so each entity that holds its like is an obstacle. */
  private <T> Optional<Problem> add(
      Map<Object, T> kept, Class<?> kind, Object was, T added, Function<T, Stream<Problem>> trial) {
    Object key = isFull(kind) ? shapeOf(was) : ObjectGraph.contentOf(old.codecs(), was);
    if (!kept.containsKey(key)) {
      Optional<Problem> problem = trial.apply(added).findFirst();
      if (problem.isPresent()) {
        return problem;
      }
      kept.put(key, added);
      charge(kind, SharedOrders.bytesToKeep(ObjectGraph.from(old.codecs(), was)));
    }
    return comparedFamilies.stream()
        .filter(family -> isFull(family) || isFull(Comparator.class))
        .findFirst()
        .map(family -> new Problem(family, OrderTrials.TOO_MANY));
  }

  private List<?> shapeOf(Object value) {
    int[] entered = {0};
    List<Object> parts =
        ObjectGraph.from(old.codecs(), value, _ -> entered[0]++ < OBJECTS_OF_A_SHAPE);
    return List.of(
        value.getClass(), parts.stream().map(Object::getClass).collect(Collectors.toSet()));
  }

  private void charge(Class<?> kind, long moreBytes) {
    bytes += moreBytes;
    bytesByKind.merge(kind, moreBytes, Long::sum);
  }

  private boolean isFull(Class<?> kind) {
    return bytes > SharedOrders.MAX_BYTES && bytesByKind.getOrDefault(kind, 0L) > BYTES_OF_ANY_KIND;
  }

  private Optional<Problem> problemOf(Order order, Value value, Class<?> chargedKind) {
    charge(chargedKind, SharedOrders.BYTES_OF_AN_OBJECT);
    if (!mayTake(order.was, value.was)) {
      return Optional.empty();
    }
    comparedFamilies.add(value.family);
    Ranking ranking =
        order.byFamily.computeIfAbsent(
            value.family, _ -> new Ranking(old, order.was, next, order.now));
    try {
      return ranking.admits(value.was, value.now)
          ? Optional.empty()
          : Optional.of(
              new Problem(
                  value.family,
                  "by a stored comparator, two of them here or in other entities are no longer in the same order"));
    } catch (IllegalArgumentException failed) {
      return Optional.of(new Problem(value.family, OrderTrials.FAILS));
    }
  }

  private boolean mayTake(Comparator<?> order, Object value) {
    return old.attempt(
            () -> {
              try {
                var _ = CollectionProbe.compare(order, List.of(value), 0, 0);
                return true;
              } catch (ClassCastException ofAnotherClass) {
                return false;
              }
            })
        .orElse(true);
  }
}
