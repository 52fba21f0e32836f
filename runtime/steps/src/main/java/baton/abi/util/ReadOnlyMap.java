package baton.abi.util;

import baton.abi.charges.IdentitySearches;
import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.util.ReadOnlyCollection.Style;
import baton.abi.values.Backed;
import baton.abi.values.Barriers;
import baton.abi.values.Context;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;

/** A map that cannot be changed through this view, or at all. */
public final class ReadOnlyMap<K, V> extends TrackedMap<K, V>
    implements SequencedMap<K, V>, Backed {
  private static final int IMMUTABLE = 1;
  private static final int OWNS_BACKING = 2;

  private long mark = Barriers.newMark();
  Map<K, V> backing;

  /** True of what {@code Map.of} gives: nothing else has the entries, and null is refused. */
  private boolean immutable;

  /** True if nothing else has the entries, though null may be searched for. */
  private boolean ownsBacking;

  ReadOnlyMap() {}

  public ReadOnlyMap(Map<K, V> backing, boolean immutable) {
    this.backing = Objects.requireNonNull(backing);
    this.immutable = immutable;
  }

  /** What {@code partitioningBy} gives. */
  public static <K, V> ReadOnlyMap<K, V> ofParts(Map<K, V> parts) {
    ReadOnlyMap<K, V> map = new ReadOnlyMap<>(new HashMap<>(parts), false);
    map.ownsBacking = !Context.runsLegacyJar();
    return map;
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
    boolean isFixed = (immutable || ownsBacking) && !Context.runsLegacyJar();
    return new ReadOnlySet<>(backing.entrySet(), isFixed ? Style.FIXED_ENTRIES : Style.ENTRIES);
  }

  @Override
  public SequencedMap<K, V> reversed() {
    return new ReadOnlyMap<>(((SequencedMap<K, V>) backing).reversed(), immutable);
  }

  @Override
  public void writeContents(ValueWriter out) {
    out.writeByte(immutable ? IMMUTABLE : ownsBacking ? OWNS_BACKING : 0);
    out.writeValue(backing);
  }

  @Override
  public final Object batonBacking() {
    return backing;
  }

  @Override
  public void readContents(ValueReader in) {
    int kind = in.readByte();
    immutable = kind == IMMUTABLE;
    ownsBacking = kind == OWNS_BACKING;
    backing = in.read();
  }
}
