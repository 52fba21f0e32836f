package baton.abi.util;

import baton.abi.charges.Caseless;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.ListIterator;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Stands in for {@link java.util.LinkedList}. */
public class LinkedList<E> extends Sequence<E> implements DoubleEnded<E>, Cloneable, Serializable {
  public LinkedList() {}

  @SuppressWarnings("this-escape") // The JDK's constructor calls addAll too.
  public LinkedList(Collection<? extends E> elements) {
    addAll(elements);
  }

  @Override
  final int checked(int index) {
    if (index < 0 || index >= count()) {
      throw new IndexOutOfBoundsException("Index: " + index + ", Size: " + count());
    }
    return index;
  }

  @Override
  public boolean offer(E element) {
    return add(element);
  }

  @Override
  public void addFirst(E element) {
    insert(0, element);
  }

  @Override
  public void addLast(E element) {
    insert(count(), element);
  }

  @Override
  public E remove() {
    return removeFirst();
  }

  @Override
  public E poll() {
    return count() == 0 ? null : take(0);
  }

  @Override
  public E pollFirst() {
    return count() == 0 ? null : take(0);
  }

  @Override
  public E pollLast() {
    return count() == 0 ? null : take(count() - 1);
  }

  @Override
  public boolean removeFirstOccurrence(Object element) {
    return remove(element);
  }

  @Override
  public boolean removeLastOccurrence(Object element) {
    return deleteFound(find(element, true));
  }

  @Override
  public Iterator<E> descendingIterator() {
    return reversed().iterator();
  }

  @Override
  public LinkedList<E> reversed() {
    return new Reversed<>(this);
  }

  @Override
  public Object clone() {
    return copy();
  }

  // The JDK's linked list does these four through its iterator, which their callbacks can observe.

  @Override
  final boolean deleteIf(Predicate<? super E> unwanted) {
    boolean deleted = false;
    for (ListCursor<E> cursor = new ListCursor<>(this, 0); cursor.hasNext(); ) {
      if (unwanted.test(cursor.next())) {
        cursor.remove();
        deleted = true;
      }
    }
    return deleted;
  }

  @Override
  public void forEach(Consumer<? super E> action) {
    Objects.requireNonNull(action);
    for (E element : this) {
      action.accept(element);
    }
  }

  @Override
  public void replaceAll(UnaryOperator<E> operator) {
    Objects.requireNonNull(operator);
    for (ListIterator<E> cursor = listIterator(); cursor.hasNext(); ) {
      cursor.set(operator.apply(cursor.next()));
    }
  }

  @Override
  @SuppressWarnings("unchecked")
  public void sort(Comparator<? super E> order) {
    E[] sorted = (E[]) snapshot();
    Arrays.sort(sorted, Caseless.order(order));
    ListIterator<E> cursor = listIterator();
    for (E element : sorted) {
      cursor.next();
      cursor.set(element);
    }
  }

  /** The JDK promises a {@code LinkedList} here. It can be used, but not stored or sent. */
  private static final class Reversed<E> extends LinkedList<E> {
    private final LinkedList<E> forwards;

    Reversed(LinkedList<E> forwards) {
      this.forwards = forwards;
    }

    @Override
    int count() {
      return forwards.count();
    }

    @Override
    boolean isReversedView() {
      return true;
    }

    @Override
    int changes() {
      return forwards.changes();
    }

    @Override
    E at(int index) {
      return forwards.at(count() - 1 - index);
    }

    @Override
    void put(int index, E element) {
      forwards.put(count() - 1 - index, element);
    }

    @Override
    void insert(int index, E element) {
      forwards.insert(count() - index, element);
    }

    @Override
    void delete(int index) {
      forwards.delete(count() - 1 - index);
    }

    @Override
    void insertNearLastEdit(int index, E element) {
      forwards.insertNearLastEdit(count() - index, element);
    }

    @Override
    void deleteNearLastEdit(int index) {
      forwards.deleteNearLastEdit(count() - 1 - index);
    }

    @Override
    void splice(int from, int to, Object[] elements) {
      forwards.splice(count() - to, count() - from, backwards(elements));
    }

    @Override
    Object[] snapshot() {
      return backwards(forwards.snapshot());
    }

    @Override
    public LinkedList<E> reversed() {
      return forwards;
    }

    @Override
    public Object clone() {
      return new LinkedList<>(this);
    }

    private static Object[] backwards(Object[] elements) {
      return Arrays.asList(elements).reversed().toArray();
    }
  }
}
