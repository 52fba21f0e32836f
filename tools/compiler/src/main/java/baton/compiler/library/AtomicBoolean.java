package baton.compiler.library;

import java.io.Serializable;

/** Takes the place of the JDK's class of this name. */
public class AtomicBoolean implements Serializable {
  private boolean value;

  public AtomicBoolean() {}

  public AtomicBoolean(boolean value) {
    this.value = value;
  }

  public final boolean get() {
    return value;
  }

  public final void set(boolean next) {
    value = next;
  }

  public final void lazySet(boolean next) {
    value = next;
  }

  public final boolean getAndSet(boolean next) {
    boolean old = value;
    value = next;
    return old;
  }

  public final boolean compareAndSet(boolean expected, boolean next) {
    boolean isExpected = value == expected;
    if (isExpected) {
      value = next;
    }
    return isExpected;
  }

  public final boolean compareAndExchange(boolean expected, boolean next) {
    boolean old = value;
    compareAndSet(expected, next);
    return old;
  }

  @Override
  public String toString() {
    return String.valueOf(value);
  }
}
