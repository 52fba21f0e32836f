package baton.compiler.library;

import java.io.Serializable;
import java.util.function.IntBinaryOperator;
import java.util.function.IntUnaryOperator;

/** Takes the place of the JDK's class of this name. */
public class AtomicInteger extends Number implements Serializable {
  private int value;

  public AtomicInteger() {}

  public AtomicInteger(int value) {
    this.value = value;
  }

  public final int get() {
    return value;
  }

  public final void set(int next) {
    value = next;
  }

  public final void lazySet(int next) {
    value = next;
  }

  public final int getAndSet(int next) {
    int old = value;
    value = next;
    return old;
  }

  public final boolean compareAndSet(int expected, int next) {
    boolean isExpected = value == expected;
    if (isExpected) {
      value = next;
    }
    return isExpected;
  }

  public final int compareAndExchange(int expected, int next) {
    int old = value;
    compareAndSet(expected, next);
    return old;
  }

  /** As in the JDK, a function that changes the value itself is applied again. */
  public final int getAndUpdate(IntUnaryOperator function) {
    while (true) {
      int old = value;
      if (compareAndSet(old, function.applyAsInt(old))) {
        return old;
      }
    }
  }

  public final int updateAndGet(IntUnaryOperator function) {
    getAndUpdate(function);
    return value;
  }

  public final int getAndAccumulate(int operand, IntBinaryOperator function) {
    while (true) {
      int old = value;
      if (compareAndSet(old, function.applyAsInt(old, operand))) {
        return old;
      }
    }
  }

  public final int accumulateAndGet(int operand, IntBinaryOperator function) {
    getAndAccumulate(operand, function);
    return value;
  }

  public final int getAndIncrement() {
    return value++;
  }

  public final int getAndDecrement() {
    return value--;
  }

  public final int incrementAndGet() {
    return ++value;
  }

  public final int decrementAndGet() {
    return --value;
  }

  public final int addAndGet(int amount) {
    return value += amount;
  }

  public final int getAndAdd(int amount) {
    return getAndSet(value + amount);
  }

  @Override
  public int intValue() {
    return value;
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
