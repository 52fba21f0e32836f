package baton.compiler.library;

import java.io.Serializable;
import java.util.Arrays;

/** Takes the place of the JDK's class of this name. */
public class AtomicIntegerArray implements Serializable {
  private final int[] values;

  public AtomicIntegerArray(int length) {
    values = new int[length];
  }

  public AtomicIntegerArray(int[] given) {
    this(given.length);
    System.arraycopy(given, 0, values, 0, given.length);
  }

  public final int length() {
    return values.length;
  }

  public final int get(int index) {
    return values[index];
  }

  public final void set(int index, int next) {
    values[index] = next;
  }

  public final void lazySet(int index, int next) {
    values[index] = next;
  }

  public final int getAndSet(int index, int next) {
    int old = values[index];
    values[index] = next;
    return old;
  }

  public final boolean compareAndSet(int index, int expected, int next) {
    boolean isExpected = values[index] == expected;
    if (isExpected) {
      values[index] = next;
    }
    return isExpected;
  }

  public final int addAndGet(int index, int amount) {
    return values[index] += amount;
  }

  public final int getAndAdd(int index, int amount) {
    return getAndSet(index, values[index] + amount);
  }

  public final int incrementAndGet(int index) {
    return ++values[index];
  }

  public final int decrementAndGet(int index) {
    return --values[index];
  }

  public final int getAndIncrement(int index) {
    return values[index]++;
  }

  public final int getAndDecrement(int index) {
    return values[index]--;
  }

  @Override
  public String toString() {
    return Arrays.toString(values);
  }
}
