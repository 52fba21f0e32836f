package baton.compiler.library;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.ListIterator;
import java.util.RandomAccess;
import java.util.function.UnaryOperator;

/** What {@code Collections.synchronizedList} gives. */
public class SynchronizedList<E> extends SynchronizedCollection<E> implements List<E> {
  private final List<E> list;

  SynchronizedList(List<E> list) {
    super(list);
    this.list = list;
  }

  public static <E> List<E> synchronizedList(List<E> list) {
    return list instanceof RandomAccess
        ? new SynchronizedRandomAccessList<>(list)
        : new SynchronizedList<>(list);
  }

  @Override
  public boolean equals(Object other) {
    return this == other || list.equals(other);
  }

  @Override
  public int hashCode() {
    return list.hashCode();
  }

  @Override
  public E get(int index) {
    return list.get(index);
  }

  @Override
  public E set(int index, E element) {
    return list.set(index, element);
  }

  @Override
  public void add(int index, E element) {
    list.add(index, element);
  }

  @Override
  public E remove(int index) {
    return list.remove(index);
  }

  @Override
  public int indexOf(Object element) {
    return list.indexOf(element);
  }

  @Override
  public int lastIndexOf(Object element) {
    return list.lastIndexOf(element);
  }

  @Override
  public boolean addAll(int index, Collection<? extends E> others) {
    return list.addAll(index, others);
  }

  @Override
  public ListIterator<E> listIterator() {
    return list.listIterator();
  }

  @Override
  public ListIterator<E> listIterator(int index) {
    return list.listIterator(index);
  }

  @Override
  public List<E> subList(int from, int to) {
    return synchronizedList(list.subList(from, to));
  }

  @Override
  public void replaceAll(UnaryOperator<E> operator) {
    list.replaceAll(operator);
  }

  @Override
  public void sort(Comparator<? super E> order) {
    list.sort(order);
  }
}
