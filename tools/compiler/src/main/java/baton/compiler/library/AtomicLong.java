package baton.compiler.library;

import java.io.Serializable;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/** Takes the place of the JDK's class of this name. */
public class AtomicLong extends Number implements Serializable {
  private long value;

  public AtomicLong() {}

  public AtomicLong(long value) {
    this.value = value;
  }

  public final long get() {
    return value;
  }

  public final void set(long next) {
    value = next;
  }

  public final void lazySet(long next) {
    value = next;
  }

  public final long getAndSet(long next) {
    long old = value;
    value = next;
    return old;
  }

  public final boolean compareAndSet(long expected, long next) {
    boolean isExpected = value == expected;
    if (isExpected) {
      value = next;
    }
    return isExpected;
  }

  public final long compareAndExchange(long expected, long next) {
    long old = value;
    compareAndSet(expected, next);
    return old;
  }

  /** As in the JDK, a function that changes the value itself is applied again. */
  public final long getAndUpdate(LongUnaryOperator function) {
    while (true) {
      long old = value;
      if (compareAndSet(old, function.applyAsLong(old))) {
        return old;
      }
    }
  }

  public final long updateAndGet(LongUnaryOperator function) {
    getAndUpdate(function);
    return value;
  }

  public final long getAndAccumulate(long operand, LongBinaryOperator function) {
    while (true) {
      long old = value;
      if (compareAndSet(old, function.applyAsLong(old, operand))) {
        return old;
      }
    }
  }

  public final long accumulateAndGet(long operand, LongBinaryOperator function) {
    getAndAccumulate(operand, function);
    return value;
  }

  public final long getAndIncrement() {
    return value++;
  }

  public final long getAndDecrement() {
    return value--;
  }

  public final long incrementAndGet() {
    return ++value;
  }

  public final long decrementAndGet() {
    return --value;
  }

  public final long addAndGet(long amount) {
    return value += amount;
  }

  public final long getAndAdd(long amount) {
    return getAndSet(value + amount);
  }

  @Override
  public int intValue() {
    return (int) value;
  }

  @Override
  public long longValue() {
    return value;
  }

  @Override
  public float floatValue() {
    return (float) value;
  }

  @Override
  public double doubleValue() {
    return (double) value;
  }

  @Override
  public String toString() {
    return String.valueOf(value);
  }
}
