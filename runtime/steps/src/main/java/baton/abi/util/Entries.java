package baton.abi.util;

import baton.abi.values.Context;
import java.util.Map;
import java.util.SequencedSet;

/** What {@code entrySet} gives. */
final class Entries<K, V> extends MapSet<K, V, Map.Entry<K, V>>
    implements SequencedSet<Map.Entry<K, V>> {
  Entries() {
    this(null);
  }

  Entries(TrackedMap<K, V> map) {
    super(map);
  }

  @Override
  Map.Entry<K, V> elementOf(Node<K, V> node) {
    return map instanceof SortedRange<K, V> range && range.readOnly ? ReadOnlyEntry.of(node) : node;
  }

  /** The JDK's {@code EnumMap} has no entries of its own, and puts copies into an array. */
  @Override
  public Object[] toArray() {
    return copiedForEnumMap(super.toArray());
  }

  @Override
  public <T> T[] toArray(T[] array) {
    return copiedForEnumMap(super.toArray(array));
  }

  private <T> T[] copiedForEnumMap(T[] array) {
    if (map instanceof EnumMap && !Context.runsLegacyJar()) {
      Object[] entries = array;
      for (int i = 0; i < size(); i++) {
        entries[i] = new baton.abi.util.SimpleEntry<>((Map.Entry<?, ?>) entries[i]);
      }
    }
    return array;
  }

  @Override
  public boolean contains(Object element) {
    return element instanceof Map.Entry<?, ?> entry
        && map.find(entry.getKey()) instanceof Node<K, V> node
        && Identity.equal(node.value, entry.getValue());
  }

  @Override
  public boolean remove(Object element) {
    map.requireWritable();
    return contains(element) && map.delete(((Map.Entry<?, ?>) element).getKey()) != null;
  }

  @Override
  public SequencedSet<Map.Entry<K, V>> reversed() {
    return new Entries<>(ReversedMap.of(map));
  }
}
