package baton.steps.util;

import baton.steps.journal.Barriers;
import java.util.Collection;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;

/** Stands in for {@link java.util.ArrayDeque}. */
public class ArrayDeque<E> extends SequenceQueue<E> implements DoubleEnded<E>, Cloneable {
  public ArrayDeque() {}

  public ArrayDeque(int capacity) {}

  @SuppressWarnings("this-escape") // The JDK's constructor calls addLast too.
  public ArrayDeque(Collection<? extends E> initial) {
    initial.forEach(this::addLast);
  }

  @Override
  public void addFirst(E element) {
    elements.insert(0, Objects.requireNonNull(element));
  }

  @Override
  public void addLast(E element) {
    elements.insert(elements.count(), Objects.requireNonNull(element));
  }

  @Override
  public boolean add(E element) {
    addLast(element);
    return true;
  }

  @Override
  public boolean addAll(Collection<? extends E> added) {
    int before = size();
    (added == this ? new ArrayList<>(added) : added).forEach(this::addLast);
    return size() > before;
  }

  @Override
  public E getFirst() {
    return elements.getFirst();
  }

  @Override
  public E getLast() {
    return elements.getLast();
  }

  @Override
  public E removeFirst() {
    return elements.removeFirst();
  }

  @Override
  public E removeLast() {
    return elements.removeLast();
  }

  @Override
  public boolean remove(Object element) {
    return removeFirstOccurrence(element);
  }

  @Override
  public boolean removeFirstOccurrence(Object element) {
    return element != null && elements.remove(element);
  }

  @Override
  public boolean removeLastOccurrence(Object element) {
    return element != null && elements.deleteFound(elements.find(element, true));
  }

  @Override
  public Iterator<E> iterator() {
    return new Walker(false);
  }

  @Override
  public Iterator<E> descendingIterator() {
    return new Walker(true);
  }

  @Override
  @SuppressWarnings("unchecked")
  public ArrayDeque<E> clone() {
    try {
      ArrayDeque<E> copy = (ArrayDeque<E>) super.clone();
      copy.mark = Barriers.newMark();
      copy.elements = new Sequence<>();
      copy.elements.initialise(elements.snapshot());
      return copy;
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Like the JDK's, it gives as many elements as there were at first, and is not disturbed by
   * additions at the far end.
   */
  private final class Walker implements Iterator<E> {
    private final boolean backwards;
    private int remaining = elements.count();
    private int passed;
    private boolean canRemove;

    Walker(boolean backwards) {
      this.backwards = backwards;
    }

    @Override
    public boolean hasNext() {
      return remaining > 0;
    }

    @Override
    public E next() {
      if (remaining == 0) {
        throw new NoSuchElementException();
      }
      if (passed + remaining > elements.count()) {
        throw new ConcurrentModificationException();
      }
      remaining--;
      canRemove = true;
      return elements.at(indexOf(passed++));
    }

    @Override
    public void remove() {
      if (!canRemove) {
        throw new IllegalStateException();
      }
      canRemove = false;
      elements.remove(indexOf(--passed));
    }

    private int indexOf(int step) {
      return backwards ? elements.count() - 1 - step : step;
    }
  }
}
