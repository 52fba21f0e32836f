package baton.abi.util;

import java.util.EmptyStackException;

/** Stands in for {@link java.util.Stack}. */
public class Stack<E> extends Vector<E> {
  public Stack() {}

  public E push(E element) {
    addElement(element);
    return element;
  }

  public E pop() {
    return take(top());
  }

  public E peek() {
    return at(top());
  }

  public boolean empty() {
    return count() == 0;
  }

  public int search(Object element) {
    int index = find(element, true);
    return index < 0 ? -1 : count() - index;
  }

  private int top() {
    if (count() == 0) {
      throw new EmptyStackException();
    }
    return count() - 1;
  }
}
