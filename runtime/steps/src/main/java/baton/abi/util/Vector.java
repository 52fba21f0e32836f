package baton.abi.util;

import baton.abi.values.Barriers;
import java.io.Serializable;
import java.util.Collection;
import java.util.Enumeration;
import java.util.NoSuchElementException;
import java.util.RandomAccess;

/** Stands in for {@link java.util.Vector}, whose capacity here is always its size. */
public class Vector<E> extends Sequence<E> implements RandomAccess, Cloneable, Serializable {
  public Vector() {}

  public Vector(int capacity) {
    if (capacity < 0) {
      throw new IllegalArgumentException("Illegal Capacity: " + capacity);
    }
  }

  public Vector(int capacity, int increment) {
    this(capacity);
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

  @Override
  final void reordered() {
    splice(0, 0, new Object[0]);
  }

  public int capacity() {
    return count();
  }

  public void ensureCapacity(int capacity) {}

  public void trimToSize() {}

  public void setSize(int size) {
    int kept = Math.min(size, count());
    splice(kept == count() ? kept : checked(kept), count(), new Object[size - kept]);
  }

  public void copyInto(Object[] target) {
    for (int i = 0; i < count(); i++) {
      Barriers.store(target, i, at(i));
    }
  }

  public Enumeration<E> elements() {
    return new Enumeration<>() {
      private int next;

      @Override
      public boolean hasMoreElements() {
        return next < count();
      }

      @Override
      public E nextElement() {
        if (!hasMoreElements()) {
          throw new NoSuchElementException("Vector Enumeration");
        }
        return at(next++);
      }
    };
  }

  public int indexOf(Object element, int from) {
    int found = from < count() ? subList(from, count()).indexOf(element) : -1;
    return found < 0 ? -1 : from + found;
  }

  public int lastIndexOf(Object element, int from) {
    return from < 0 ? -1 : subList(0, from + 1).lastIndexOf(element);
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
