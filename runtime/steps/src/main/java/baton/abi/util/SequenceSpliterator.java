package baton.abi.util;

import java.util.Objects;
import java.util.Spliterator;
import java.util.function.Consumer;

/**
 * The spliterator of a {@link Sequence}. Like the JDK's, and unlike a {@link ListCursor}, it checks
 * for a concurrent change after handing over its elements, so it also sees one that is made at the
 * last of them.
 */
final class SequenceSpliterator<E> implements Spliterator<E> {
  private static final int UNBOUND = -1;

  private final Sequence<E> list;
  private int next;
  private int end = UNBOUND;
  private int expectedChanges;

  SequenceSpliterator(Sequence<E> list) {
    this.list = list;
  }

  private int remaining() {
    if (end == UNBOUND) {
      end = list.count();
      expectedChanges = list.changes();
    }
    return end - next;
  }

  @Override
  public boolean tryAdvance(Consumer<? super E> action) {
    Objects.requireNonNull(action);
    if (remaining() == 0) {
      return false;
    }
    if (next < list.count()) {
      action.accept(list.at(next++));
    }
    list.requireUnchanged(expectedChanges);
    return true;
  }

  @Override
  public void forEachRemaining(Consumer<? super E> action) {
    Objects.requireNonNull(action);
    while (remaining() > 0 && next < list.count()) {
      action.accept(list.at(next++));
    }
    list.requireUnchanged(expectedChanges);
  }

  @Override
  public Spliterator<E> trySplit() {
    return null;
  }

  @Override
  public long estimateSize() {
    return remaining();
  }

  @Override
  public int characteristics() {
    return ORDERED | SIZED | SUBSIZED;
  }
}
