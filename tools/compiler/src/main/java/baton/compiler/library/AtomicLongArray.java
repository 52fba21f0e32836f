package baton.compiler.library;

import java.io.Serializable;
import java.util.Arrays;

/** Takes the place of the JDK's class of this name. */
public class AtomicLongArray implements Serializable {
  private final long[] values;

  public AtomicLongArray(int length) {
    values = new long[length];
  }

  public AtomicLongArray(long[] given) {
    this(given.length);
    System.arraycopy(given, 0, values, 0, given.length);
  }

  public final int length() {
    return values.length;
  }

  public final long get(int index) {
    return values[index];
  }

  public final void set(int index, long next) {
    values[index] = next;
  }

  public final void lazySet(int index, long next) {
    values[index] = next;
  }

  public final long getAndSet(int index, long next) {
    long old = values[index];
    values[index] = next;
    return old;
  }

  public final boolean compareAndSet(int index, long expected, long next) {
    boolean isExpected = values[index] == expected;
    if (isExpected) {
      values[index] = next;
    }
    return isExpected;
  }

  public final long addAndGet(int index, long amount) {
    return values[index] += amount;
  }

  public final long getAndAdd(int index, long amount) {
    return getAndSet(index, values[index] + amount);
  }

  public final long incrementAndGet(int index) {
    return ++values[index];
  }

  public final long decrementAndGet(int index) {
    return --values[index];
  }

  public final long getAndIncrement(int index) {
    return values[index]++;
  }

  public final long getAndDecrement(int index) {
    return values[index]--;
  }

  @Override
  public String toString() {
    return Arrays.toString(values);
  }
}
