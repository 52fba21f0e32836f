package baton.compiler.library;

import java.util.Set;

/** What {@code Collections.synchronizedSet} gives. */
public class SynchronizedSet<E> extends SynchronizedCollection<E> implements Set<E> {
  SynchronizedSet(Set<E> elements) {
    super(elements);
  }

  public static <E> Set<E> synchronizedSet(Set<E> elements) {
    return new SynchronizedSet<>(elements);
  }

  @Override
  public boolean equals(Object other) {
    return this == other || elements.equals(other);
  }

  @Override
  public int hashCode() {
    return elements.hashCode();
  }
}
