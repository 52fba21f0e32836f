package baton.abi.util;

import java.util.Deque;

/** The many names that {@link Deque} has for a few operations. */
public interface DoubleEnded<E> extends Deque<E> {
  @Override
  default boolean offerFirst(E element) {
    addFirst(element);
    return true;
  }

  @Override
  default boolean offerLast(E element) {
    addLast(element);
    return true;
  }

  @Override
  default boolean offer(E element) {
    return offerLast(element);
  }

  @Override
  default void push(E element) {
    addFirst(element);
  }

  @Override
  default E poll() {
    return pollFirst();
  }

  @Override
  default E pop() {
    return removeFirst();
  }

  @Override
  default E peekFirst() {
    return isEmpty() ? null : getFirst();
  }

  @Override
  default E peekLast() {
    return isEmpty() ? null : getLast();
  }

  @Override
  default E peek() {
    return peekFirst();
  }

  @Override
  default E element() {
    return getFirst();
  }
}
