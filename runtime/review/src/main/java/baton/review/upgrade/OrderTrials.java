package baton.review.upgrade;

import static baton.review.upgrade.GenericTypes.nameOf;

import baton.abi.codec.StoredClasses;
import baton.abi.run.Sandbox;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** What the trials of an order have in common, whether within one entity or across many. */
final class OrderTrials {
  static final String FAILS =
      "the effect cannot be tried, since comparing throws, or needs an entity or the request, or is too slow";
  static final String TOO_MANY =
      "the effect cannot be tried, since the state holds too many different ones";

  private OrderTrials() {}

  /**
   * The sign of the comparison, which is zero if the order is for another class.
   *
   * @param order null for the natural one
   * @throws IllegalArgumentException if the code throws, or needs an entity or the request
   */
  static int compare(Sandbox sandbox, Comparator<?> order, Object first, Object second) {
    int[] sign = {0};
    BooleanSupplier comparison =
        () -> {
          try {
            sign[0] = CollectionProbe.compare(order, List.of(first, second), 0, 1);
          } catch (ClassCastException ofAnotherClass) {
            // They count as equal.
          }
          return true;
        };
    if (sandbox.attempt(comparison).isEmpty()) {
      throw new IllegalArgumentException();
    }
    return Integer.signum(sign[0]);
  }

  /**
   * The type that brings {@link Comparable} to that class, if any does. Its subtypes compare with
   * each other, so they are tried together.
   */
  static Class<?> familyOf(Class<?> type) {
    return Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
        .filter(each -> StoredClasses.isOwn(each) && Comparable.class.isAssignableFrom(each))
        .findFirst()
        .<Class<?>>map(OrderTrials::familyOf)
        .orElse(type);
  }

  /** What a deploy gives to {@code --drop} to change the order of that class regardless. */
  static String consentFor(Class<?> type) {
    return nameOf(familyOf(type)).replace('$', '.') + ".compareTo";
  }
}
