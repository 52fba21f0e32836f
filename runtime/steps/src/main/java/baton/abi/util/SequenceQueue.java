package baton.abi.util;

import baton.abi.codec.Encodable;
import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.journal.Tracked;
import baton.abi.values.Barriers;
import java.io.Serializable;
import java.util.AbstractQueue;
import java.util.Collection;
import java.util.Spliterator;
import java.util.function.Predicate;

/** A queue that keeps its elements in a {@link Sequence} but is not a list. */
public abstract class SequenceQueue<E> extends AbstractQueue<E>
    implements Tracked, Encodable, Serializable {
  long mark = Barriers.newMark();
  Sequence<E> elements = new Sequence<>();

  SequenceQueue() {}

  @Override
  public long batonMark() {
    return mark;
  }

  @Override
  public void batonMark(long mark) {
    this.mark = mark;
  }

  @Override
  public int size() {
    return elements.count();
  }

  @Override
  public boolean contains(Object element) {
    return element != null && elements.contains(element);
  }

  @Override
  public Object[] toArray() {
    return elements.snapshot();
  }

  @Override
  public Spliterator<E> spliterator() {
    return elements.spliterator();
  }

  @Override
  public boolean removeIf(Predicate<? super E> filter) {
    return elements.removeIf(filter);
  }

  @Override
  public boolean removeAll(Collection<?> unwanted) {
    return removeIf(unwanted::contains);
  }

  @Override
  public boolean retainAll(Collection<?> wanted) {
    return removeIf(Predicate.not(wanted::contains));
  }

  @Override
  public void clear() {
    elements.clear();
  }

  @Override
  public boolean equals(Object other) {
    return Identity.same(this, other);
  }

  /** Like every object that is equal only to itself, it has the same hash on every worker. */
  @Override
  public int hashCode() {
    return 0;
  }

  @Override
  public void writeContents(ValueWriter out) {
    out.writePart(elements, this);
  }

  @Override
  public void readContents(ValueReader in) {
    elements = in.read();
  }
}
