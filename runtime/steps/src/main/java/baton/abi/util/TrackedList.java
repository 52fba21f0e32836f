package baton.abi.util;

import baton.Abort;
import baton.abi.charges.Caseless;
import baton.abi.codec.Encodable;
import baton.abi.journal.Tracked;
import baton.abi.values.Barriers;
import baton.abi.values.Context;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.Objects;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * All of {@link List}, in terms of a few operations that an application's subclass cannot see. As
 * in the JDK's own lists, overriding {@code add} does not change what {@code addAll} does.
 */
public abstract class TrackedList<E> extends AbstractList<E> implements Tracked, Encodable {
  long mark = Barriers.newMark();

  TrackedList() {}

  abstract int count();

  /** These four are given only valid indexes. */
  abstract E at(int index);

  abstract void put(int index, E element);

  abstract void insert(int index, E element);

  abstract void delete(int index);

  /** For an iterator that made the last edit, and has paid for each step that it took since. */
  void insertNearLastEdit(int index, E element) {
    insert(index, element);
  }

  void deleteNearLastEdit(int index) {
    delete(index);
  }

  /** The number of structural changes so far, by which iterators fail fast. */
  abstract int changes();

  boolean isReversedView() {
    return false;
  }

  /** Throws if this kind of list never changes, even where the call would change nothing. */
  void requireWritable() {}

  /** Replaces a range by these elements, as one structural change where that matters. */
  @SuppressWarnings("unchecked")
  void splice(int from, int to, Object[] elements) {
    int kept = Math.min(to - from, elements.length);
    for (int index = to - 1; index >= from + kept; index--) {
      delete(index);
    }
    for (int i = 0; i < elements.length; i++) {
      if (i < kept) {
        put(from + i, (E) elements[i]);
      } else {
        insert(from + i, (E) elements[i]);
      }
    }
  }

  Object[] snapshot() {
    Object[] elements = new Object[count()];
    Arrays.setAll(elements, this::at);
    return elements;
  }

  final E take(int index) {
    E element = at(index);
    delete(index);
    return element;
  }

  final void requireUnchanged(int expectedChanges) {
    if (changes() != expectedChanges) {
      throw new ConcurrentModificationException();
    }
  }

  int checked(int index) {
    return Objects.checkIndex(index, count());
  }

  final int checkedGap(int index) {
    if (index < 0 || index > count()) {
      throw new IndexOutOfBoundsException("Index: " + index + ", Size: " + count());
    }
    return index;
  }

  final int find(Object wanted, boolean fromEnd) {
    for (int i = 0, count = count(); i < count && i < count(); i++) {
      int index = fromEnd ? count() - 1 - i : i;
      if (Identity.equal(wanted, at(index))) {
        return index;
      }
    }
    return -1;
  }

  final boolean deleteFound(int index) {
    if (index >= 0) {
      delete(checked(index));
    }
    return index >= 0;
  }

  /** Like the JDK's, it tests every element before it moves any. */
  boolean deleteIf(Predicate<? super E> unwanted) {
    requireWritable();
    int expectedChanges = changes();
    Object[] before = snapshot();
    java.util.BitSet gone = new java.util.BitSet();
    for (int i = 0; i < before.length; i++) {
      if (changes() != expectedChanges && (i >= count() || !Identity.same(at(i), before[i]))) {
        // What the JDK would test next depends on the room that its array happened to have.
        throw Context.current().meter.unsupported("a list was rearranged by its own removeIf");
      }
      gone.set(i, unwanted.test(at(i)));
    }
    requireUnchanged(expectedChanges);
    if (!gone.isEmpty()) {
      int first = gone.nextSetBit(0);
      Object[] survivors = new Object[before.length - first - gone.cardinality()];
      for (int i = 0, next = first; i < survivors.length; i++, next++) {
        next = gone.nextClearBit(next);
        survivors[i] = at(next);
      }
      splice(first, count(), survivors);
    }
    return !gone.isEmpty();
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
  public int size() {
    return count();
  }

  @Override
  public E get(int index) {
    return at(checked(index));
  }

  @Override
  public E set(int index, E element) {
    requireWritable();
    E old = at(checked(index));
    put(index, element);
    return old;
  }

  @Override
  public boolean add(E element) {
    requireWritable();
    insert(count(), element);
    return true;
  }

  @Override
  public void add(int index, E element) {
    requireWritable();
    insert(checkedGap(index), element);
  }

  @Override
  public boolean addAll(Collection<? extends E> elements) {
    return insertAll(count(), elements);
  }

  @Override
  public boolean addAll(int index, Collection<? extends E> elements) {
    return insertAll(index, elements);
  }

  private boolean insertAll(int index, Collection<? extends E> elements) {
    requireWritable();
    checkedGap(index);
    Object[] added = elements.toArray();
    splice(checkedGap(index), index, added);
    return added.length > 0;
  }

  @Override
  public E remove(int index) {
    requireWritable();
    return take(checked(index));
  }

  @Override
  public boolean remove(Object element) {
    requireWritable();
    return deleteFound(find(element, false));
  }

  @Override
  public boolean removeIf(Predicate<? super E> filter) {
    return deleteIf(Objects.requireNonNull(filter));
  }

  @Override
  public boolean removeAll(Collection<?> elements) {
    return deleteIf(elements::contains);
  }

  @Override
  public boolean retainAll(Collection<?> elements) {
    return deleteIf(Predicate.not(elements::contains));
  }

  @Override
  public void clear() {
    requireWritable();
    splice(0, count(), new Object[0]);
  }

  @Override
  protected void removeRange(int from, int to) {
    Objects.checkFromToIndex(from, to, count());
    splice(from, to, new Object[0]);
  }

  @Override
  public void replaceAll(UnaryOperator<E> operator) {
    replaceEach(Objects.requireNonNull(operator));
  }

  void replaceEach(UnaryOperator<E> operator) {
    requireWritable();
    int expectedChanges = changes();
    for (int i = 0; i < count(); i++) {
      E replacement = operator.apply(at(i));
      requireUnchanged(expectedChanges);
      put(i, replacement);
    }
    reordered();
  }

  @Override
  @SuppressWarnings("unchecked")
  public void sort(Comparator<? super E> order) {
    requireWritable();
    int expectedChanges = changes();
    E[] sorted = (E[]) snapshot();
    try {
      Arrays.sort(sorted, Caseless.order(order));
    } catch (Abort abort) {
      throw abort; // When a fiber is discarded, its transaction's writes have been undone already,
      // so unwinding must not make any more.
    } catch (Throwable thrown) {
      // The JDK sorts in place, so a comparator that throws leaves the list partly sorted.
      putAllUnlessChanged(sorted, expectedChanges);
      throw thrown;
    }
    putAllUnlessChanged(sorted, expectedChanges);
    requireUnchanged(expectedChanges);
    reordered();
  }

  private void putAllUnlessChanged(E[] elements, int expectedChanges) {
    for (int i = 0; i < elements.length && changes() == expectedChanges; i++) {
      put(i, elements[i]);
    }
  }

  /** Some lists count a sort as a structural change. */
  void reordered() {}

  @Override
  public int indexOf(Object element) {
    return find(element, false);
  }

  @Override
  public int lastIndexOf(Object element) {
    return find(element, true);
  }

  @Override
  public boolean contains(Object element) {
    return find(element, false) >= 0;
  }

  @Override
  public Object[] toArray() {
    return snapshot();
  }

  @Override
  public void forEach(Consumer<? super E> action) {
    Objects.requireNonNull(action);
    int expectedChanges = changes();
    for (int i = 0; i < count(); i++) {
      action.accept(at(i));
      requireUnchanged(expectedChanges);
    }
  }

  @Override
  public Iterator<E> iterator() {
    return new ListCursor<>(this, 0);
  }

  @Override
  public ListIterator<E> listIterator(int index) {
    return new ListCursor<>(this, checkedGap(index));
  }

  @Override
  public Spliterator<E> spliterator() {
    return Spliterators.spliterator(this, Spliterator.ORDERED);
  }

  @Override
  public List<E> subList(int from, int to) {
    return ListView.range(this, from, to);
  }

  @Override
  public List<E> reversed() {
    return ListView.reversed(this);
  }

  @Override
  public boolean equals(Object other) {
    if (other == this || !(other instanceof List<?> that)) {
      return other == this;
    }
    Iterator<?> theirs = that.iterator();
    for (int i = 0; i < count(); i++) {
      if (!theirs.hasNext() || !Identity.equal(at(i), theirs.next())) {
        return false;
      }
    }
    return !theirs.hasNext();
  }

  @Override
  public int hashCode() {
    return Hashes.ofList(this);
  }
}
