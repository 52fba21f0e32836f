package baton.abi.util;

import baton.abi.values.Barriers;

/**
 * A set that is the keys of a map. It is either a map's {@code keySet}, or a set in its own right,
 * which has a hidden map.
 */
public abstract class KeySet<E> extends MapSet<E, Object, E> {
  @SuppressWarnings("unchecked") // Only a set's own map is ever given values, and they are null.
  KeySet(TrackedMap<E, ?> map) {
    super((TrackedMap<E, Object>) map);
  }

  @Override
  final E elementOf(Node<E, Object> node) {
    return node.key;
  }

  boolean canAdd() {
    return ownsMap();
  }

  @Override
  public boolean add(E element) {
    map.requireWritable();
    if (!canAdd()) {
      throw new UnsupportedOperationException();
    }
    return map.findOrAdd(element, null) == null;
  }

  @Override
  public boolean contains(Object element) {
    return map.containsKey(element);
  }

  @Override
  public boolean remove(Object element) {
    map.requireWritable();
    if (map.inheritsLookups()) {
      int countBefore = map.count();
      map.remove(element);
      return map.count() != countBefore;
    }
    return map.delete(element) != null;
  }

  /** What {@code clone} gives: the same class and fields, over this copy of the map. */
  @SuppressWarnings("unchecked")
  final Object copyOver(Object mapCopy) {
    try {
      KeySet<E> copy = (KeySet<E>) super.clone();
      copy.mark = Barriers.newMark();
      copy.map = (TrackedMap<E, Object>) mapCopy;
      return copy;
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException(e);
    }
  }
}
