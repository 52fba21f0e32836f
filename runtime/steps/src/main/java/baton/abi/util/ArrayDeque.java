package baton.abi.util;

import baton.abi.journal.Journal;
import baton.abi.journal.Restorable;
import baton.abi.values.Barriers;
import java.util.Collection;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;

/** Stands in for {@link java.util.ArrayDeque}. */
public class ArrayDeque<E> extends SequenceQueue<E> implements DoubleEnded<E>, Cloneable {
  /**
   * Where the first element would lie in the JDK's circular array, if that never wrapped round.
   * Iterators use it to react to changes at the front as the JDK's do. Only its changes matter, so
   * it is not stored.
   */
  private int front;

  private long savedEpoch;

  public ArrayDeque() {}

  public ArrayDeque(int capacity) {}

  @SuppressWarnings("this-escape") // The JDK's constructor calls addLast too.
  public ArrayDeque(Collection<? extends E> initial) {
    initial.forEach(this::addLast);
  }

  @Override
  public void addFirst(E element) {
    elements.insert(0, Objects.requireNonNull(element));
    moveFront(-1);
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
  public E pollFirst() {
    if (elements.count() == 0) {
      return null;
    }
    E first = elements.take(0);
    moveFront(1);
    return first;
  }

  @Override
  public E pollLast() {
    return elements.count() == 0 ? null : elements.take(elements.count() - 1);
  }

  @Override
  public E removeFirst() {
    return existing(pollFirst());
  }

  @Override
  public E removeLast() {
    return existing(pollLast());
  }

  @Override
  public E remove() {
    return removeFirst();
  }

  @Override
  public boolean remove(Object element) {
    return removeFirstOccurrence(element);
  }

  @Override
  public boolean removeFirstOccurrence(Object element) {
    return element != null && deleteFound(elements.find(element, false));
  }

  @Override
  public boolean removeLastOccurrence(Object element) {
    return element != null && deleteFound(elements.find(element, true));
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

  private static <E> E existing(E element) {
    if (element == null) {
      throw new NoSuchElementException();
    }
    return element;
  }

  /** The JDK closes a gap by moving the shorter side. */
  private boolean deleteFound(int index) {
    boolean isDeleted = elements.deleteFound(index);
    if (isDeleted && index < elements.count() - index) {
      moveFront(1);
    }
    return isDeleted;
  }

  private void moveFront(int places) {
    Journal journal = Barriers.journal();
    if (savedEpoch != journal.epoch() && journal.isOld(elements.mark, this)) {
      savedEpoch = journal.epoch();
      journal.record((Restorable) (_, old, _) -> front = (int) old, 0, front, null);
    }
    front += places;
  }

  /**
   * Behaves as the JDK's iterator does when the deque is changed beneath it: it gives as many
   * elements as there were at first, keeps its place whatever happens at the ends, and fails only
   * if that place is empty.
   */
  private final class Walker implements Iterator<E> {
    private final int step;
    private int remaining = elements.count();
    private int nextPlace;
    private boolean canRemove;

    Walker(boolean backwards) {
      step = backwards ? -1 : 1;
      nextPlace = backwards ? front + remaining - 1 : front;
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
      E element = elements.at(indexOf(nextPlace));
      nextPlace += step;
      remaining--;
      canRemove = true;
      return element;
    }

    @Override
    public void remove() {
      if (!canRemove) {
        throw new IllegalStateException();
      }
      canRemove = false;
      int index = indexOf(nextPlace - step);
      deleteFound(index);
      nextPlace = front + (step > 0 ? index : index - 1);
    }

    private int indexOf(int place) {
      int index = place - front;
      if (index < 0 || index >= elements.count()) {
        throw new ConcurrentModificationException();
      }
      return index;
    }
  }
}
