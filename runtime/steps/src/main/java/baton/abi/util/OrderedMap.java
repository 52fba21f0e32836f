package baton.abi.util;

import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.SequencedSet;

/** What {@link SequencedMap} adds to a {@link TrackedMap}, which is all that may implement it. */
public interface OrderedMap<K, V> extends SequencedMap<K, V> {
  private TrackedMap<K, V> self() {
    return (TrackedMap<K, V>) this;
  }

  /** The JDK hands out these entries as copies that cannot be changed. */
  static <K, V> Map.Entry<K, V> snapshot(Node<K, V> node) {
    return node == null ? null : new SimpleImmutableEntry<>(node);
  }

  @Override
  default Map.Entry<K, V> firstEntry() {
    return snapshot(self().end(false));
  }

  @Override
  default Map.Entry<K, V> lastEntry() {
    return snapshot(self().end(true));
  }

  @Override
  default Map.Entry<K, V> pollFirstEntry() {
    return self().pollEnd(false);
  }

  @Override
  default Map.Entry<K, V> pollLastEntry() {
    return self().pollEnd(true);
  }

  @Override
  default V putFirst(K key, V value) {
    return self().putAtEnd(key, value, true);
  }

  @Override
  default V putLast(K key, V value) {
    return self().putAtEnd(key, value, false);
  }

  @Override
  default SequencedSet<K> sequencedKeySet() {
    return new Keys<>(self());
  }

  @Override
  default SequencedCollection<V> sequencedValues() {
    return new MapValues<>(self());
  }

  @Override
  default SequencedSet<Map.Entry<K, V>> sequencedEntrySet() {
    return new Entries<>(self());
  }
}
