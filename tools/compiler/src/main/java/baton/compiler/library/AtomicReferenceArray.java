package baton.compiler.library;

import java.io.Serializable;
import java.util.Arrays;

/** Takes the place of the JDK's class of this name. */
public class AtomicReferenceArray<E> implements Serializable {
  private final E[] values;

  @SuppressWarnings("unchecked") // The array never leaves this object.
  public AtomicReferenceArray(int length) {
    values = (E[]) new Object[length];
  }

  public AtomicReferenceArray(E[] given) {
    this(given.length);
    System.arraycopy(given, 0, values, 0, given.length);
  }

  public final int length() {
    return values.length;
  }

  public final E get(int index) {
    return values[index];
  }

  public final void set(int index, E next) {
    values[index] = next;
  }

  public final void lazySet(int index, E next) {
    values[index] = next;
  }

  public final E getAndSet(int index, E next) {
    E old = values[index];
    values[index] = next;
    return old;
  }

  public final boolean compareAndSet(int index, E expected, E next) {
    boolean isExpected = values[index] == expected;
    if (isExpected) {
      values[index] = next;
    }
    return isExpected;
  }

  @Override
  public String toString() {
    return Arrays.toString(values);
  }
}
