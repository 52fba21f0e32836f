package baton.compiler.library;

import baton.abi.run.ThreadLocals;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Takes the place of the JDK's class in dependencies, which use one to pass something down a call,
 * such as the objects that are being printed. See {@link ThreadLocals} for how long a value may
 * stay.
 */
public class ThreadLocal<T> {
  public static <S> ThreadLocal<S> withInitial(Supplier<? extends S> initial) {
    Objects.requireNonNull(initial);
    return new ThreadLocal<>() {
      @Override
      protected S initialValue() {
        return initial.get();
      }
    };
  }

  protected T initialValue() {
    return null;
  }

  @SuppressWarnings("unchecked") // Only this object sets its value.
  public T get() {
    if (!ThreadLocals.isSet(this) && initialValue() instanceof Object initial) {
      ThreadLocals.set(this, initial);
    }
    return (T) ThreadLocals.get(this);
  }

  public void set(T value) {
    ThreadLocals.set(this, value);
  }

  public void remove() {
    ThreadLocals.remove(this);
  }
}
