package baton.abi.util;

import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.values.Context;
import java.util.Map;
import java.util.SequencedSet;

/** What {@code entrySet} gives. */
final class Entries<K, V> extends MapSet<K, V, Map.Entry<K, V>>
    implements SequencedSet<Map.Entry<K, V>> {
  /** Whether the first and last entries are handed out as copies. Iteration stays live. */
  private boolean copiesEnds;

  Entries() {
    this(null);
  }

  Entries(TrackedMap<K, V> map) {
    super(map);
  }

  /** The view of a map that takes the JDK's {@link java.util.SequencedMap#sequencedEntrySet}. */
  static <K, V> Entries<K, V> copyingEnds(TrackedMap<K, V> map) {
    Entries<K, V> entries = new Entries<>(map);
    entries.copiesEnds = !Context.runsLegacyJar();
    return entries;
  }

  @Override
  public Map.Entry<K, V> getFirst() {
    return asEnd(SequencedSet.super.getFirst());
  }

  @Override
  public Map.Entry<K, V> getLast() {
    return asEnd(SequencedSet.super.getLast());
  }

  @Override
  public Map.Entry<K, V> removeFirst() {
    return asEnd(SequencedSet.super.removeFirst());
  }

  @Override
  public Map.Entry<K, V> removeLast() {
    return asEnd(SequencedSet.super.removeLast());
  }

  private Map.Entry<K, V> asEnd(Map.Entry<K, V> entry) {
    return copiesEnds ? OrderedMap.snapshot((Node<K, V>) entry) : entry;
  }

  /** A null before the map marks a view that copies its ends, so others keep their stored form. */
  @Override
  public void writeContents(ValueWriter out) {
    if (copiesEnds) {
      out.writeValue(null);
    }
    super.writeContents(out);
  }

  @Override
  public void readContents(ValueReader in) {
    super.readContents(in);
    copiesEnds = map == null;
    if (copiesEnds) {
      super.readContents(in);
    }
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
