package baton.abi.util;

import baton.abi.charges.IdentitySearches;
import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.util.ReadOnlyCollection.Style;
import baton.abi.values.Barriers;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;

/** A map that cannot be changed through this view, or at all. */
public final class ReadOnlyMap<K, V> extends TrackedMap<K, V> implements SequencedMap<K, V> {
  private long mark = Barriers.newMark();
  Map<K, V> backing;

  /** True of what {@code Map.of} gives: nothing else has the entries, and null is refused. */
  private boolean immutable;

  ReadOnlyMap() {}

  public ReadOnlyMap(Map<K, V> backing, boolean immutable) {
    this.backing = Objects.requireNonNull(backing);
    this.immutable = immutable;
  }

  public boolean isImmutable() {
    return immutable;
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
  void requireWritable() {
    throw new UnsupportedOperationException();
  }

  @Override
  boolean holdsEntries() {
    return false;
  }

  @Override
  int count() {
    return backing.size();
  }

  @Override
  int changes() {
    return 0;
  }

  @Override
  Node<K, V> find(Object key) {
    throw new IllegalStateException("every look-up goes to the backing map");
  }

  @Override
  Node<K, V> findOrAdd(K key, V value) {
    throw new UnsupportedOperationException();
  }

  @Override
  Node<K, V> delete(Object key) {
    throw new UnsupportedOperationException();
  }

  @Override
  Iterator<Node<K, V>> nodes(boolean backwards) {
    return MapView.mapped(entrySet().iterator(), baton.abi.util.SimpleEntry::new);
  }

  private Object checked(Object part) {
    IdentitySearches.searched(backing, part);
    return immutable ? Objects.requireNonNull(part) : part;
  }

  @Override
  public boolean containsKey(Object key) {
    return backing.containsKey(checked(key));
  }

  @Override
  public boolean containsValue(Object value) {
    return backing.containsValue(checked(value));
  }

  @Override
  public V get(Object key) {
    return backing.get(checked(key));
  }

  @Override
  public V getOrDefault(Object key, V fallback) {
    return backing.getOrDefault(checked(key), fallback);
  }

  @Override
  public Set<K> keySet() {
    return new ReadOnlySet<>(backing.keySet(), immutable ? Style.IMMUTABLE : Style.VIEW);
  }

  @Override
  public Collection<V> values() {
    return new ReadOnlyCollection<>(backing.values(), immutable ? Style.IMMUTABLE : Style.VIEW);
  }

  @Override
  public Set<Map.Entry<K, V>> entrySet() {
    return new ReadOnlySet<>(backing.entrySet(), Style.ENTRIES);
  }

  @Override
  public SequencedMap<K, V> reversed() {
    return new ReadOnlyMap<>(((SequencedMap<K, V>) backing).reversed(), immutable);
  }

  @Override
  public void writeContents(ValueWriter out) {
    out.writeBoolean(immutable);
    out.writeValue(backing);
  }

  @Override
  public void readContents(ValueReader in) {
    immutable = in.readBoolean();
    backing = in.read();
  }
}
