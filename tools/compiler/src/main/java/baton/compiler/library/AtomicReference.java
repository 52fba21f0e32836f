package baton.compiler.library;

import java.io.Serializable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Date;
import java.util.UUID;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;

/** Takes the place of the JDK's class of this name. */
public class AtomicReference<V> implements Serializable {
  private V value;

  public AtomicReference() {}

  public AtomicReference(V value) {
    this.value = value;
  }

  public final V get() {
    return value;
  }

  public final void set(V next) {
    value = next;
  }

  public final void lazySet(V next) {
    value = next;
  }

  public final V getAndSet(V next) {
    V old = value;
    value = next;
    return old;
  }

  public final boolean compareAndSet(V expected, V next) {
    return value == expected && compareAndSet$sure(expected, next);
  }

  /** The compiler calls this instead where it has shown that the value is the expected one. */
  public final boolean compareAndSet$sure(V expected, V next) {
    value = next;
    return true;
  }

  public final V compareAndExchange(V expected, V next) {
    V old = value;
    compareAndSet(expected, next);
    return old;
  }

  /** As in the JDK, a function that changes the value itself is applied again. */
  public final V getAndUpdate(UnaryOperator<V> function) {
    while (true) {
      V old = value;
      if (batonSetIfStill(old, function.apply(old))) {
        return old;
      }
    }
  }

  public final V updateAndGet(UnaryOperator<V> function) {
    getAndUpdate(function);
    return value;
  }

  public final V getAndAccumulate(V operand, BinaryOperator<V> function) {
    while (true) {
      V old = value;
      if (batonSetIfStill(old, function.apply(old, operand))) {
        return old;
      }
    }
  }

  public final V accumulateAndGet(V operand, BinaryOperator<V> function) {
    getAndAccumulate(operand, function);
    return value;
  }

  /** {@code ==} would abort on these classes, since an equal one might be a copy. */
  private boolean batonSetIfStill(V old, V next) {
    boolean comparesByValue =
        old instanceof BigDecimal
            || old instanceof BigInteger
            || old instanceof UUID
            || old instanceof Date;
    boolean isStill = comparesByValue ? old.equals(value) : value == old;
    if (isStill) {
      value = next;
    }
    return isStill;
  }

  @Override
  public String toString() {
    return String.valueOf(value);
  }
}
