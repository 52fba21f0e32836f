package baton.abi.util;

import java.io.Serializable;
import java.util.Collection;
import java.util.RandomAccess;

/** Stands in for {@link java.util.ArrayList}. */
public class ArrayList<E> extends Sequence<E> implements RandomAccess, Cloneable, Serializable {
  public ArrayList() {}

  public ArrayList(int capacity) {
    if (capacity < 0) {
      throw new IllegalArgumentException("Illegal Capacity: " + capacity);
    }
  }

  public ArrayList(Collection<? extends E> elements) {
    initialise(elements.toArray());
  }

  public void ensureCapacity(int capacity) {}

  public void trimToSize() {}

  @Override
  public void addFirst(E element) {
    add(0, element);
  }

  @Override
  public Object clone() {
    return copy();
  }

  @Override
  final void reordered() {
    splice(0, 0, new Object[0]);
  }
}
