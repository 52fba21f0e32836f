package baton.abi.jdk;

import static baton.abi.util.Composed.operation;
import static baton.abi.util.Composed.ordering;
import static java.util.Objects.requireNonNull;

import baton.abi.MethodTest;
import baton.abi.Replaces;
import baton.abi.util.Composed;
import baton.abi.util.Composed.How;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/** The JDK's methods that make one function from others, made to give a {@link Composed}. */
public final class Composing {
  private static final MethodTest INHERITS_NEGATE =
      new MethodTest("negate", method -> method.getDeclaringClass() == Predicate.class);

  private Composing() {}

  @Replaces(Comparator.class)
  public static Comparator<?> comparing(Function<?, ?> key) {
    return ordering(How.BY_KEY, requireNonNull(key), null);
  }

  @Replaces(Comparator.class)
  public static Comparator<?> comparing(Function<?, ?> key, Comparator<?> order) {
    return ordering(How.BY_KEY, requireNonNull(key), requireNonNull(order));
  }

  @Replaces(Comparator.class)
  public static Comparator<?> comparingInt(ToIntFunction<?> key) {
    return ordering(How.BY_INT, requireNonNull(key), null);
  }

  @Replaces(Comparator.class)
  public static Comparator<?> comparingLong(ToLongFunction<?> key) {
    return ordering(How.BY_LONG, requireNonNull(key), null);
  }

  @Replaces(Comparator.class)
  public static Comparator<?> comparingDouble(ToDoubleFunction<?> key) {
    return ordering(How.BY_DOUBLE, requireNonNull(key), null);
  }

  @Replaces(Comparator.class)
  public static Comparator<?> nullsFirst(Comparator<?> order) {
    return ordering(How.NULLS_FIRST, order, null);
  }

  @Replaces(Comparator.class)
  public static Comparator<?> nullsLast(Comparator<?> order) {
    return ordering(How.NULLS_LAST, order, null);
  }

  @Replaces(Comparator.class)
  public static Comparator<?> reversed(Comparator<?> order) {
    return Composed.inverseOf(requireNonNull(order));
  }

  @Replaces(Collections.class)
  public static Comparator<?> reverseOrder(Comparator<?> order) {
    return Composed.reversed(order);
  }

  @Replaces(Comparator.class)
  public static Comparator<?> thenComparing(Comparator<?> order, Comparator<?> next) {
    return Composed.then(requireNonNull(order), requireNonNull(next));
  }

  @Replaces(Comparator.class)
  public static Comparator<?> thenComparing(Comparator<?> order, Function<?, ?> key) {
    return thenComparing(order, comparing(key));
  }

  @Replaces(Comparator.class)
  public static Comparator<?> thenComparing(
      Comparator<?> order, Function<?, ?> key, Comparator<?> keyOrder) {
    return thenComparing(order, comparing(key, keyOrder));
  }

  @Replaces(Comparator.class)
  public static Comparator<?> thenComparingInt(Comparator<?> order, ToIntFunction<?> key) {
    return thenComparing(order, comparingInt(key));
  }

  @Replaces(Comparator.class)
  public static Comparator<?> thenComparingLong(Comparator<?> order, ToLongFunction<?> key) {
    return thenComparing(order, comparingLong(key));
  }

  @Replaces(Comparator.class)
  public static Comparator<?> thenComparingDouble(Comparator<?> order, ToDoubleFunction<?> key) {
    return thenComparing(order, comparingDouble(key));
  }

  @Replaces(Map.Entry.class)
  public static Comparator<?> comparingByKey() {
    return ordering(How.BY_ENTRY_KEY, null, null);
  }

  @Replaces(Map.Entry.class)
  public static Comparator<?> comparingByKey(Comparator<?> order) {
    return ordering(How.BY_ENTRY_KEY, requireNonNull(order), null);
  }

  @Replaces(Map.Entry.class)
  public static Comparator<?> comparingByValue() {
    return ordering(How.BY_ENTRY_VALUE, null, null);
  }

  @Replaces(Map.Entry.class)
  public static Comparator<?> comparingByValue(Comparator<?> order) {
    return ordering(How.BY_ENTRY_VALUE, requireNonNull(order), null);
  }

  @Replaces(Function.class)
  public static Function<?, ?> andThen(Function<?, ?> first, Function<?, ?> second) {
    return (Function<?, ?>) both(How.APPLY_BOTH, first, second);
  }

  @Replaces(Function.class)
  public static Function<?, ?> compose(Function<?, ?> second, Function<?, ?> first) {
    return andThen(first, second);
  }

  @Replaces(Consumer.class)
  public static Consumer<?> andThen(Consumer<?> first, Consumer<?> second) {
    return (Consumer<?>) both(How.ACCEPT_BOTH, first, second);
  }

  @Replaces(Predicate.class)
  public static Predicate<?> and(Predicate<?> first, Predicate<?> second) {
    return (Predicate<?>) both(How.AND, first, second);
  }

  @Replaces(Predicate.class)
  public static Predicate<?> or(Predicate<?> first, Predicate<?> second) {
    return (Predicate<?>) both(How.OR, first, second);
  }

  @Replaces(Predicate.class)
  public static Predicate<?> negate(Predicate<?> test) {
    return (Predicate<?>) operation(How.NOT, requireNonNull(test), null);
  }

  @Replaces(Predicate.class)
  public static Predicate<?> not(Predicate<?> test) {
    return INHERITS_NEGATE.get(test.getClass()) ? negate(test) : test.negate();
  }

  @Replaces(Predicate.class)
  public static Predicate<?> isEqual(Object wanted) {
    return (Predicate<?>) operation(How.EQUAL_TO, wanted, null);
  }

  private static Object both(How how, Object first, Object second) {
    return operation(how, requireNonNull(first), requireNonNull(second));
  }
}
