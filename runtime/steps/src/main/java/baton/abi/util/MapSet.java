package baton.abi.util;

import java.util.Collection;
import java.util.Set;
import java.util.Spliterator;

/** A {@link MapView} whose elements are distinct. */
public abstract class MapSet<K, V, E> extends MapView<K, V, E> implements Set<E> {
  MapSet(TrackedMap<K, V> map) {
    super(map);
  }

  /** Which side is searched matters to a set with a comparator, so it is chosen as the JDK does. */
  @Override
  public boolean removeAll(Collection<?> unwanted) {
    map.requireWritable();
    if (size() <= unwanted.size()) {
      return super.removeAll(unwanted);
    }
    boolean changed = false;
    for (Object element : unwanted) {
      changed |= remove(element);
    }
    return changed;
  }

  @Override
  public Spliterator<E> spliterator() {
    return super.spliterator();
  }

  @Override
  public boolean equals(Object other) {
    try {
      return other == this
          || (other instanceof Set<?> that && that.size() == size() && containsAll(that));
    } catch (ClassCastException | NullPointerException notComparable) {
      return false;
    }
  }

  @Override
  public int hashCode() {
    return Hashes.ofSet(this);
  }
}
