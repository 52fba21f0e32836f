package baton.abi.util;

import java.util.SequencedCollection;

/** What {@code values} gives. */
final class MapValues<K, V> extends MapView<K, V, V> implements SequencedCollection<V> {
  MapValues() {
    this(null);
  }

  MapValues(TrackedMap<K, V> map) {
    super(map);
  }

  @Override
  V elementOf(Node<K, V> node) {
    return node.value;
  }

  @Override
  public boolean contains(Object value) {
    return super.contains(Equality.probe(value));
  }

  @Override
  public boolean remove(Object value) {
    return super.remove(Equality.probe(value));
  }

  @Override
  public SequencedCollection<V> reversed() {
    return new MapValues<>(ReversedMap.of(map));
  }

  @Override
  public boolean equals(Object other) {
    return Identity.same(this, other);
  }

  @Override
  public int hashCode() {
    return 0;
  }
}
