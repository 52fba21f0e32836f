package baton.steps.jdk;

import baton.steps.values.Identity;
import java.util.Comparator;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

/** The JDK's methods that use {@code ==}, and so would tell a copy from its original. */
public final class Sameness {
  private Sameness() {}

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
}
