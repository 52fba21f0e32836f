package baton.abi.util;

import java.util.ListIterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.Consumer;

/** An iterator over a {@link TrackedList}. */
final class ListCursor<E> implements ListIterator<E> {
  private final TrackedList<E> list;
  private int next;
  private int last = -1;
  private int expectedChanges;
  private boolean hasEdited;

  ListCursor(TrackedList<E> list, int next) {
    this.list = list;
    this.next = next;
    expectedChanges = list.changes();
  }

  /**
   * The JDK's array lists notice that they have shrunk past the cursor; its linked one does not.
   */
  @Override
  public boolean hasNext() {
    return list instanceof LinkedList ? next < list.count() : next != list.count();
  }

  @Override
  public E next() {
    list.requireUnchanged(expectedChanges);
    if (next >= list.count()) {
      throw new NoSuchElementException();
    }
    last = next++;
    return list.at(last);
  }

  @Override
  public boolean hasPrevious() {
    return next > 0;
  }

  @Override
  public E previous() {
    list.requireUnchanged(expectedChanges);
    if (next == 0) {
      throw new NoSuchElementException();
    }
    last = --next;
    return list.at(last);
  }

  @Override
  public int nextIndex() {
    return next;
  }

  @Override
  public int previousIndex() {
    return next - 1;
  }

  @Override
  public void remove() {
    requireLast();
    if (callsOverrides()) {
      list.remove(last);
    } else if (hasEdited) {
      list.deleteNearLastEdit(last);
    } else {
      list.delete(last);
    }
    hasEdited = true;
    next = last;
    last = -1;
    expectedChanges = list.changes();
  }

  @Override
  public void set(E element) {
    requireLast();
    if (callsOverrides()) {
      list.set(last, element);
    } else {
      list.put(last, element);
    }
  }

  @Override
  public void add(E element) {
    list.requireWritable();
    list.requireUnchanged(expectedChanges);
    if (callsOverrides()) {
      list.add(next, element);
    } else if (hasEdited) {
      list.insertNearLastEdit(next, element);
    } else {
      list.insert(next, element);
    }
    hasEdited = true;
    // The JDK lets a reversed list's iterator remove or set what it has just added.
    last = list.isReversedView() ? next : -1;
    next++;
    expectedChanges = list.changes();
  }

  @Override
  public void forEachRemaining(Consumer<? super E> action) {
    Objects.requireNonNull(action);
    while (hasNext()) {
      action.accept(next());
    }
    list.requireUnchanged(expectedChanges);
  }

  /** The JDK's array lists are changed through their public methods, which a subclass may see. */
  private boolean callsOverrides() {
    return list instanceof ArrayList || list instanceof Vector;
  }

  private void requireLast() {
    list.requireWritable();
    if (last < 0) {
      throw new IllegalStateException();
    }
    list.requireUnchanged(expectedChanges);
  }
}
