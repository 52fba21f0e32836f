package baton.abi.util;

import baton.abi.codec.Encodable;
import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.journal.Tracked;
import baton.abi.values.Barriers;
import java.util.AbstractQueue;
import java.util.Deque;
import java.util.Iterator;
import java.util.Objects;

/** What {@code Collections.asLifoQueue} gives. */
public final class LastInFirstOut<E> extends AbstractQueue<E> implements Tracked, Encodable {
  private Deque<E> deque;
  private long mark = Barriers.newMark();

  LastInFirstOut() {}

  public LastInFirstOut(Deque<E> deque) {
    this.deque = Objects.requireNonNull(deque);
  }

  @Override
  public boolean offer(E element) {
    return deque.offerFirst(element);
  }

  @Override
  public E poll() {
    return deque.pollFirst();
  }

  @Override
  public E peek() {
    return deque.peekFirst();
  }

  @Override
  public int size() {
    return deque.size();
  }

  @Override
  public boolean contains(Object element) {
    return deque.contains(element);
  }

  @Override
  public boolean remove(Object element) {
    return deque.remove(element);
  }

  @Override
  public void clear() {
    deque.clear();
  }

  @Override
  public Iterator<E> iterator() {
    return deque.iterator();
  }

  @Override
  public long batonMark() {
    return mark;
  }

  @Override
  public void batonMark(long mark) {
    this.mark = mark;
  }

  @Override
  public void writeContents(ValueWriter out) {
    out.writeValue(deque);
  }

  @Override
  public void readContents(ValueReader in) {
    deque = in.read();
  }
}
