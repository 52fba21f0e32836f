package baton.abi.util;

import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.values.Barriers;
import java.util.Iterator;
import java.util.SequencedMap;
import java.util.SequencedSet;

/** A view of a map from its last entry to its first. */
final class ReversedMap<K, V> extends TrackedMap<K, V> implements OrderedMap<K, V> {
  private long mark = Barriers.newMark();
  private TrackedMap<K, V> forwards;

  ReversedMap() {}

  ReversedMap(TrackedMap<K, V> forwards) {
    this.forwards = forwards;
  }

  /** Reversing twice gives the map itself, so that views do not pile up. */
  static <K, V> TrackedMap<K, V> of(TrackedMap<K, V> map) {
    return map instanceof ReversedMap<K, V> view ? view.forwards : new ReversedMap<>(map);
  }

  @Override
  public long batonMark() {
    return mark;
  }

  @Override
  public void batonMark(long mark) {
    this.mark = mark;
  }

  @Override
  boolean holdsEntries() {
    return false;
  }

  @Override
  int count() {
    return forwards.count();
  }

  @Override
  int changes() {
    return forwards.changes();
  }

  @Override
  Node<K, V> find(Object key) {
    return forwards.find(key);
  }

  @Override
  Node<K, V> findOrAdd(K key, V value) {
    return forwards.findOrAdd(key, value);
  }

  @Override
  Node<K, V> delete(Object key) {
    return forwards.delete(key);
  }

  @Override
  Iterator<Node<K, V>> nodes(boolean backwards) {
    return forwards.nodes(!backwards);
  }

  @Override
  void touch(Node<K, V> node) {
    forwards.touch(node);
  }

  @Override
  void requireWritable() {
    forwards.requireWritable();
  }

  @Override
  V putAtEnd(K key, V value, boolean first) {
    return forwards.putAtEnd(key, value, !first);
  }

  @Override
  public SequencedMap<K, V> reversed() {
    return forwards instanceof SequencedMap<K, V> ordered ? ordered : new ReversedMap<>(this);
  }

  @Override
  public SequencedSet<Entry<K, V>> sequencedEntrySet() {
    return Entries.copyingEnds(this);
  }

  @Override
  public void writeContents(ValueWriter out) {
    out.writeValue(forwards);
  }

  @Override
  public void readContents(ValueReader in) {
    forwards = in.read();
  }
}
