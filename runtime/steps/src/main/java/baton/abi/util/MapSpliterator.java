package baton.abi.util;

import java.util.Comparator;
import java.util.Spliterator;
import java.util.function.Consumer;

/**
 * The spliterator of a hash table or a tree. Like the JDK's, it checks for a concurrent change
 * after the last element too.
 */
record MapSpliterator<E>(TrackedMap<?, ?> map, Spliterator<E> elements) implements Spliterator<E> {
  @Override
  public boolean tryAdvance(Consumer<? super E> action) {
    int expectedChanges = map.changes();
    boolean advanced = elements.tryAdvance(action);
    map.requireUnchanged(expectedChanges);
    return advanced;
  }

  @Override
  public void forEachRemaining(Consumer<? super E> action) {
    int expectedChanges = map.changes();
    elements.forEachRemaining(action);
    map.requireUnchanged(expectedChanges);
  }

  @Override
  public Spliterator<E> trySplit() {
    return null;
  }

  @Override
  public long estimateSize() {
    return elements.estimateSize();
  }

  @Override
  public int characteristics() {
    return elements.characteristics();
  }

  @Override
  public Comparator<? super E> getComparator() {
    return elements.getComparator();
  }
}
