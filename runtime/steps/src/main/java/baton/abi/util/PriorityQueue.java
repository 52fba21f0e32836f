package baton.abi.util;

import baton.abi.charges.Caseless;
import baton.abi.charges.JdkLoops;
import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.SortedSet;
import java.util.function.Predicate;

/**
 * Stands in for {@link java.util.PriorityQueue}. It is the textbook binary heap, as the JDK's is,
 * so ties and iteration come out in the same order.
 */
public class PriorityQueue<E> extends SequenceQueue<E> {
  Comparator<? super E> order;

  public PriorityQueue() {}

  public PriorityQueue(int capacity) {
    this(capacity, null);
  }

  public PriorityQueue(Comparator<? super E> order) {
    this.order = order;
  }

  public PriorityQueue(int capacity, Comparator<? super E> order) {
    if (capacity < 1) {
      throw new IllegalArgumentException();
    }
    this.order = order;
  }

  public PriorityQueue(PriorityQueue<? extends E> initial) {
    this((Collection<? extends E>) initial);
  }

  public PriorityQueue(SortedSet<? extends E> initial) {
    this((Collection<? extends E>) initial);
  }

  @SuppressWarnings("unchecked")
  public PriorityQueue(Collection<? extends E> initial) {
    elements.initialise(initial.toArray());
    elements.forEach(Objects::requireNonNull);
    if (initial instanceof SortedSet<?> sorted) {
      order = (Comparator<? super E>) sorted.comparator();
    } else if (initial instanceof PriorityQueue<?> queue) {
      order = (Comparator<? super E>) queue.order;
    } else {
      heapify();
    }
  }

  public Comparator<? super E> comparator() {
    return order;
  }

  @Override
  public boolean offer(E element) {
    Objects.requireNonNull(element);
    if (order == null) {
      var _ = (Comparable<?>) element;
    }
    int hole = elements.count();
    int place = placeAbove(hole, element);
    elements.insert(hole, element);
    raise(hole, place, element);
    return true;
  }

  @Override
  public E peek() {
    return elements.isEmpty() ? null : elements.at(0);
  }

  @Override
  public E poll() {
    E least = peek();
    if (least != null) {
      removeAt(0);
    }
    return least;
  }

  @Override
  public boolean remove(Object element) {
    int index = element == null ? -1 : elements.indexOf(element);
    if (index >= 0) {
      removeAt(index);
    }
    return index >= 0;
  }

  @Override
  public boolean removeIf(Predicate<? super E> filter) {
    boolean changed = elements.removeIf(filter);
    if (changed) {
      heapify();
    }
    return changed;
  }

  @Override
  public Iterator<E> iterator() {
    return new Walker();
  }

  /** Returns the last element if it has moved to before the index, where an iterator has been. */
  private E removeAt(int index) {
    E last = elements.removeLast();
    if (index == elements.count() || sink(index, last) != index) {
      return null;
    }
    int place = placeAbove(index, last);
    raise(index, place, last);
    return place == index ? null : last;
  }

  private int placeAbove(int index, E element) {
    int place = index;
    while (place > 0 && compare(element, elements.get(parent(place))) < 0) {
      place = parent(place);
    }
    return place;
  }

  private void raise(int from, int place, E element) {
    for (int hole = from; hole > place; hole = parent(hole)) {
      elements.set(hole, elements.get(parent(hole)));
    }
    elements.set(place, element);
  }

  private int sink(int from, E element) {
    int hole = from;
    for (int child = 2 * hole + 1; child < elements.count(); child = 2 * hole + 1) {
      if (child + 1 < elements.count() && compare(elements.at(child), elements.at(child + 1)) > 0) {
        child++;
      }
      if (compare(element, elements.get(child)) <= 0) {
        break;
      }
      elements.set(hole, elements.get(child));
      hole = child;
    }
    elements.set(hole, element);
    return hole;
  }

  private void heapify() {
    for (int index = elements.count() / 2 - 1; index >= 0; index--) {
      sink(index, elements.get(index));
    }
  }

  private static int parent(int index) {
    return (index - 1) / 2;
  }

  @SuppressWarnings("unchecked")
  private int compare(E first, E second) {
    JdkLoops.comparing(first);
    return order == null
        ? ((Comparable<E>) first).compareTo(second)
        : Caseless.order(order).compare(first, second);
  }

  @Override
  public void writeContents(ValueWriter out) {
    out.writeValue(order);
    super.writeContents(out);
  }

  @Override
  public void readContents(ValueReader in) {
    order = in.read();
    super.readContents(in);
  }

  private final class Walker implements Iterator<E> {
    /** Elements that a removal moved behind the walker. They are given last. */
    private final java.util.ArrayDeque<E> overtaken = new java.util.ArrayDeque<>();

    private int next;
    private int expectedChanges = elements.changes();
    private E last;
    private boolean lastWasOvertaken;

    @Override
    public boolean hasNext() {
      return next < elements.count() || !overtaken.isEmpty();
    }

    @Override
    public E next() {
      elements.requireUnchanged(expectedChanges);
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      lastWasOvertaken = next >= elements.count();
      last = lastWasOvertaken ? overtaken.remove() : elements.at(next++);
      return last;
    }

    @Override
    public void remove() {
      elements.requireUnchanged(expectedChanges);
      if (last == null) {
        throw new IllegalStateException();
      }
      if (lastWasOvertaken) {
        removeAt(elements.indexOf(last));
      } else {
        E moved = removeAt(next - 1);
        if (moved == null) {
          next--;
        } else {
          overtaken.add(moved);
        }
      }
      last = null;
      expectedChanges = elements.changes();
    }
  }
}
