package baton.abi.util;

import java.util.Collection;
import java.util.NoSuchElementException;
import java.util.SequencedSet;

/** Stands in for {@link java.util.LinkedHashSet}. */
public class LinkedHashSet<E> extends HashSet<E> implements SequencedSet<E> {
  private LinkedHashSet(TrackedMap<E, ?> map) {
    super(map);
  }

  public LinkedHashSet() {
    super(new LinkedHashMap<>());
  }

  public LinkedHashSet(int capacity) {
    super(new LinkedHashMap<>(capacity));
  }

  public LinkedHashSet(int capacity, float loadFactor) {
    super(new LinkedHashMap<>(capacity, loadFactor));
  }

  @SuppressWarnings("this-escape") // The JDK's constructor calls addAll too.
  public LinkedHashSet(Collection<? extends E> elements) {
    this();
    addAll(elements);
  }

  public static <E> LinkedHashSet<E> newLinkedHashSet(int expectedCount) {
    return new LinkedHashSet<>(expectedCount);
  }

  @Override
  public void addFirst(E element) {
    map.putAtEnd(element, null, true);
  }

  @Override
  public void addLast(E element) {
    map.putAtEnd(element, null, false);
  }

  @Override
  public E getLast() {
    if (isEmpty()) {
      throw new NoSuchElementException();
    }
    return map.end(true).key;
  }

  @Override
  public SequencedSet<E> reversed() {
    return new LinkedHashSet<>(ReversedMap.of(map));
  }
}
