package baton.compiler.library;

import baton.abi.run.Refusals;
import java.io.Serializable;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.RandomAccess;
import java.util.Spliterator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Takes the place of the JDK's class of this name. A loop over it sees it as it was at the start.
 */
public class CopyOnWriteArrayList<E> extends AbstractList<E> implements RandomAccess, Serializable {
  private final List<E> elements = new ArrayList<>();

  public CopyOnWriteArrayList() {}

  public CopyOnWriteArrayList(Collection<? extends E> given) {
    elements.addAll(given);
  }

  @Override
  public int size() {
    return elements.size();
  }

  @Override
  public E get(int index) {
    return elements.get(batonChecked(index));
  }

  @Override
  public E set(int index, E element) {
    return elements.set(batonChecked(index), element);
  }

  @Override
  public void add(int index, E element) {
    elements.add(index, element);
  }

  @Override
  public boolean add(E element) {
    return elements.add(element);
  }

  public boolean addIfAbsent(E element) {
    return !elements.contains(element) && elements.add(element);
  }

  @Override
  public boolean addAll(Collection<? extends E> given) {
    return elements.addAll(given);
  }

  @Override
  public boolean addAll(int index, Collection<? extends E> given) {
    return elements.addAll(index, given);
  }

  @Override
  public E remove(int index) {
    return elements.remove(batonChecked(index));
  }

  @Override
  public boolean remove(Object element) {
    return elements.remove(element);
  }

  @Override
  public boolean removeIf(Predicate<? super E> filter) {
    return elements.removeIf(filter);
  }

  @Override
  public boolean removeAll(Collection<?> given) {
    return elements.removeAll(given);
  }

  @Override
  public boolean retainAll(Collection<?> given) {
    return elements.retainAll(given);
  }

  @Override
  public void replaceAll(UnaryOperator<E> operator) {
    List<E> next = new ArrayList<>(elements);
    next.replaceAll(operator);
    Collections.copy(elements, next);
  }

  @Override
  public void sort(Comparator<? super E> order) {
    List<E> next = new ArrayList<>(elements);
    next.sort(order);
    Collections.copy(elements, next);
  }

  @Override
  public void clear() {
    elements.clear();
  }

  @Override
  public Iterator<E> iterator() {
    return batonSnapshot().iterator();
  }

  @Override
  public ListIterator<E> listIterator(int index) {
    return batonSnapshot().listIterator(index);
  }

  @Override
  public Spliterator<E> spliterator() {
    return batonSnapshot().spliterator();
  }

  @Override
  public List<E> subList(int from, int to) {
    throw Refusals.unsupported("a view of a CopyOnWriteArrayList. Use an ArrayList");
  }

  @Override
  public List<E> reversed() {
    throw Refusals.unsupported("a view of a CopyOnWriteArrayList. Use an ArrayList");
  }

  private List<E> batonSnapshot() {
    return Collections.unmodifiableList(new ArrayList<>(elements));
  }

  private int batonChecked(int index) {
    if (index < 0 || index >= elements.size()) {
      throw new ArrayIndexOutOfBoundsException(
          "Index " + index + " out of bounds for length " + elements.size());
    }
    return index;
  }
}
