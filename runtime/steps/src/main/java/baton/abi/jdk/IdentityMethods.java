package baton.abi.jdk;

import baton.abi.Replaces;
import baton.abi.util.Identity;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

/** The JDK's methods that use {@code ==}, and so would tell a copy from its original. */
public final class IdentityMethods {
  private IdentityMethods() {}

  @Replaces(AtomicReference.class)
  public static <V> boolean compareAndSet(AtomicReference<V> holder, V expected, V value) {
    boolean isExpected = Identity.same(holder.get(), expected);
    if (isExpected) {
      holder.set(value);
    }
    return isExpected;
  }

  @Replaces(AtomicReference.class)
  public static <V> V compareAndExchange(AtomicReference<V> holder, V expected, V value) {
    V before = holder.get();
    compareAndSet(holder, expected, value);
    return before;
  }

  /** The JDK's skips the comparator when it has one object twice. */
  @Replaces(Objects.class)
  public static <T> int compare(T first, T second, Comparator<? super T> order) {
    boolean isSame = first == null ? second == null : Identity.isSurelySame(first, second);
    return isSame ? 0 : order.compare(first, second);
  }

  @Replaces(Arrays.class)
  public static <T extends Comparable<? super T>> int compare(T[] first, T[] second) {
    return compare(first, second, Comparator.nullsFirst(Comparator.<T>naturalOrder()));
  }

  @Replaces(Arrays.class)
  public static <T> int compare(T[] first, T[] second, Comparator<? super T> order) {
    if (first == null || second == null) {
      return Arrays.compare(first, second, order);
    }
    Objects.requireNonNull(order);
    for (int i = 0; i < Math.min(first.length, second.length); i++) {
      int sign = compare(first[i], second[i], order);
      if (sign != 0) {
        return sign;
      }
    }
    return first.length - second.length;
  }

  @Replaces(Arrays.class)
  public static <T> int mismatch(T[] first, T[] second, Comparator<? super T> order) {
    Objects.requireNonNull(order);
    int length = Math.min(first.length, second.length);
    for (int i = 0; i < length; i++) {
      if (compare(first[i], second[i], order) != 0) {
        return i;
      }
    }
    return first.length == second.length ? -1 : length;
  }
}
