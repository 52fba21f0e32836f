package baton.abi.util;

import java.util.Iterator;
import java.util.List;

/**
 * Iterates over a list exactly as its {@code forEach} would, including when it notices a concurrent
 * change. The compiler uses it to turn {@code forEach} into a loop that can be split.
 */
public final class ForEachCursor<E> implements Iterator<E> {
  private static final Class<?> SHORT_LIST = List.of(0).getClass();
  private static final Class<?> LONG_LIST = List.of().getClass();

  private final TrackedList<E> list;
  private final int expectedChanges;
  private int next;

  private ForEachCursor(TrackedList<E> list) {
    this.list = list;
    expectedChanges = list.changes();
  }

  /** Null unless it is known exactly how this class's {@code forEach} behaves. */
  public static <E> Iterator<E> ofForEach(Iterable<E> elements) {
    Class<?> type = elements.getClass();
    if (elements instanceof TrackedList<E> list
        && type.getClassLoader() == ForEachCursor.class.getClassLoader()) {
      return list instanceof LinkedList ? list.iterator() : new ForEachCursor<>(list);
    }
    return type == SHORT_LIST || type == LONG_LIST ? elements.iterator() : null;
  }

  /** Unlike the list's own iterator, it notices a change made in the last turn. */
  @Override
  public boolean hasNext() {
    list.requireUnchanged(expectedChanges);
    return next < list.count();
  }

  @Override
  public E next() {
    return list.at(next++);
  }
}
