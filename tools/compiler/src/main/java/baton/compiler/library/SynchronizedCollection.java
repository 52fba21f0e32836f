package baton.compiler.library;

import java.io.Serializable;
import java.util.Collection;
import java.util.Iterator;
import java.util.Objects;
import java.util.Spliterator;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What {@code Collections.synchronizedCollection} gives: a view with no lock, which a request does
 * not need.
 */
public class SynchronizedCollection<E> implements Collection<E>, Serializable {
  final Collection<E> elements;

  SynchronizedCollection(Collection<E> elements) {
    this.elements = Objects.requireNonNull(elements);
  }

  public static <E> Collection<E> synchronizedCollection(Collection<E> elements) {
    return new SynchronizedCollection<>(elements);
  }

  @Override
  public int size() {
    return elements.size();
  }

  @Override
  public boolean isEmpty() {
    return elements.isEmpty();
  }

  @Override
  public boolean contains(Object element) {
    return elements.contains(element);
  }

  @Override
  public Object[] toArray() {
    return elements.toArray();
  }

  @Override
  public <T> T[] toArray(T[] array) {
    return elements.toArray(array);
  }

  @Override
  public <T> T[] toArray(IntFunction<T[]> maker) {
    return elements.toArray(maker);
  }

  @Override
  public Iterator<E> iterator() {
    return elements.iterator();
  }

  @Override
  public boolean add(E element) {
    return elements.add(element);
  }

  @Override
  public boolean remove(Object element) {
    return elements.remove(element);
  }

  @Override
  public boolean containsAll(Collection<?> others) {
    return elements.containsAll(others);
  }

  @Override
  public boolean addAll(Collection<? extends E> others) {
    return elements.addAll(others);
  }

  @Override
  public boolean removeAll(Collection<?> others) {
    return elements.removeAll(others);
  }

  @Override
  public boolean retainAll(Collection<?> others) {
    return elements.retainAll(others);
  }

  @Override
  public void clear() {
    elements.clear();
  }

  @Override
  public String toString() {
    return elements.toString();
  }

  @Override
  public void forEach(Consumer<? super E> action) {
    elements.forEach(action);
  }

  @Override
  public boolean removeIf(Predicate<? super E> filter) {
    return elements.removeIf(filter);
  }

  @Override
  public Spliterator<E> spliterator() {
    return elements.spliterator();
  }

  @Override
  public Stream<E> stream() {
    return elements.stream();
  }
}
