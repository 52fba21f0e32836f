package baton.abi.util;

import baton.abi.digest.Container;
import java.io.Serializable;
import java.util.Collection;

/** Stands in for {@link java.util.HashSet}, and iterates in order of insertion. */
public class HashSet<E> extends KeySet<E> implements Container, Cloneable, Serializable {
  HashSet(TrackedMap<E, ?> map) {
    super(map);
  }

  public HashSet() {
    super(new HashMap<>());
  }

  public HashSet(int capacity) {
    super(new HashMap<>(capacity));
  }

  public HashSet(int capacity, float loadFactor) {
    super(new HashMap<>(capacity, loadFactor));
  }

  @SuppressWarnings("this-escape") // The JDK's constructor calls addAll too.
  public HashSet(Collection<? extends E> elements) {
    this();
    addAll(elements);
  }

  public static <E> HashSet<E> newHashSet(int expectedCount) {
    return new HashSet<>(expectedCount);
  }

  @Override
  final boolean ownsMap() {
    return true;
  }

  @Override
  public final Container batonElements() {
    return map instanceof HashMap<?, ?> inner ? inner.batonElements() : null;
  }

  @Override
  public Object clone() {
    return copyOver(((HashMap<E, Object>) map).clone());
  }
}
