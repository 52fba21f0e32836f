package baton.steps.util;

import java.io.Serializable;
import java.util.Collection;
import java.util.RandomAccess;

/** Stands in for {@link java.util.Vector}, apart from its capacity and its enumeration. */
public class Vector<E> extends Sequence<E> implements RandomAccess, Cloneable, Serializable {
  public Vector() {}

  public Vector(int capacity) {
    if (capacity < 0) {
      throw new IllegalArgumentException("Illegal Capacity: " + capacity);
    }
  }

  public Vector(Collection<? extends E> elements) {
    initialise(elements.toArray());
  }

  @Override
  final int checked(int index) {
    if (index < 0 || index >= count()) {
      throw new ArrayIndexOutOfBoundsException(index);
    }
    return index;
  }

  public E elementAt(int index) {
    return at(checked(index));
  }

  public E firstElement() {
    return getFirst();
  }

  public E lastElement() {
    return getLast();
  }

  public void addElement(E element) {
    insert(count(), element);
  }

  public void insertElementAt(E element, int index) {
    insert(checkedGap(index), element);
  }

  public void setElementAt(E element, int index) {
    put(checked(index), element);
  }

  public void removeElementAt(int index) {
    delete(checked(index));
  }

  public boolean removeElement(Object element) {
    return deleteFound(find(element, false));
  }

  public void removeAllElements() {
    splice(0, count(), new Object[0]);
  }

  @Override
  public Object clone() {
    return copy();
  }
}
