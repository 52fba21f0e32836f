package baton.abi.util;

import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.values.Barriers;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Predicate;

/** What {@code Arrays.asList} gives: a list that writes through to its array. */
public final class ArrayView<E> extends TrackedList<E> implements RandomAccess {
  private E[] array;

  ArrayView() {}

  public ArrayView(E[] array) {
    this.array = Objects.requireNonNull(array);
  }

  @Override
  int count() {
    return array.length;
  }

  @Override
  int checked(int index) {
    if (index < 0 || index >= array.length) {
      throw new ArrayIndexOutOfBoundsException(
          "Index " + index + " out of bounds for length " + array.length);
    }
    return index;
  }

  @Override
  E at(int index) {
    return array[index];
  }

  @Override
  void put(int index, E element) {
    Barriers.store(array, index, element);
  }

  @Override
  void insert(int index, E element) {
    throw new UnsupportedOperationException();
  }

  @Override
  void delete(int index) {
    throw new UnsupportedOperationException();
  }

  /** The JDK's stops at the first element that it cannot remove. */
  @Override
  boolean deleteIf(Predicate<? super E> unwanted) {
    for (E element : array) {
      if (unwanted.test(element)) {
        throw new UnsupportedOperationException("remove");
      }
    }
    return false;
  }

  @Override
  int changes() {
    return 0;
  }

  @Override
  public void writeContents(ValueWriter out) {
    out.writeValue(array);
  }

  @Override
  public void readContents(ValueReader in) {
    array = in.read();
  }
}
