package baton.abi.util;

import baton.abi.digest.Container;
import java.io.Serializable;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.SortedMap;

/** Stands in for {@link java.util.TreeMap} and for its views. */
public class TreeMap<K, V> extends SortedRange<K, V>
    implements NavigableMap<K, V>, Container, Cloneable, Serializable {
  public TreeMap() {}

  public TreeMap(Comparator<? super K> order) {
    this.order = order;
  }

  @SuppressWarnings("this-escape") // The JDK's constructor calls putAll too.
  public TreeMap(Map<? extends K, ? extends V> entries) {
    putAll(entries);
  }

  public TreeMap(SortedMap<K, ? extends V> entries) {
    order = entries.comparator();
    entries.forEach((key, value) -> own.add(own.count(), key, value));
  }

  public static <K, V> TreeMap<K, V> readOnly(TreeMap<K, V> map) {
    TreeMap<K, V> view = map.view();
    view.readOnly = true;
    return view;
  }

  private TreeMap<K, V> view() {
    TreeMap<K, V> view = new TreeMap<>();
    view.root = root;
    view.low = low;
    view.high = high;
    view.descending = descending;
    view.readOnly = readOnly;
    return view;
  }

  /** The bounds are in this map's order, and null leaves one as it is. */
  private TreeMap<K, V> range(Bound<K> from, Bound<K> to) {
    requireInRange(from, "fromKey");
    requireInRange(to, "toKey");
    Bound<K> newLow = descending ? to : from;
    Bound<K> newHigh = descending ? from : to;
    TreeMap<K, V> view = view();
    view.low = newLow == null ? low : newLow;
    view.high = newHigh == null ? high : newHigh;
    Bound<K> least = view.low == null ? view.high : view.low;
    Bound<K> greatest = view.high == null ? view.low : view.high;
    if (compare(least.key(), greatest.key()) > 0) {
      throw new IllegalArgumentException("fromKey > toKey");
    }
    return view;
  }

  private void requireInRange(Bound<K> bound, String name) {
    if (bound != null && !isInRange(bound.key(), !bound.inclusive())) {
      throw new IllegalArgumentException(name + " out of range");
    }
  }

  private static <K> K keyOf(Node<K, ?> node) {
    return node == null ? null : node.key;
  }

  private K endKey(boolean last) {
    Node<K, V> node = end(last);
    if (node == null) {
      throw new NoSuchElementException();
    }
    return node.key;
  }

  @Override
  public final Container batonElements() {
    return getClass() == TreeMap.class && root == this ? this : null;
  }

  @Override
  public final void batonList(Contents contents) {
    contents.setting(order);
    for (int i = 0; i < own.count(); i++) {
      contents.entry(own.at(i).key, own.at(i).value);
    }
  }

  @Override
  final boolean inheritsLookups() {
    return getClass() != TreeMap.class;
  }

  /** The JDK fills an empty map from one in the same order without calling {@code put}. */
  @Override
  public void putAll(Map<? extends K, ? extends V> entries) {
    if (own.count() == 0
        && entries instanceof SortedMap<?, ?> sorted
        && inheritsLookups()
        && Identity.equal(order, sorted.comparator())) {
      storeAll(entries);
    } else {
      super.putAll(entries);
    }
  }

  @Override
  public Comparator<? super K> comparator() {
    return descending ? Composed.reversed(root.order) : root.order;
  }

  @Override
  public K firstKey() {
    return endKey(false);
  }

  @Override
  public K lastKey() {
    return endKey(true);
  }

  @Override
  public Map.Entry<K, V> firstEntry() {
    return OrderedMap.snapshot(end(false));
  }

  @Override
  public Map.Entry<K, V> lastEntry() {
    return OrderedMap.snapshot(end(true));
  }

  @Override
  public Map.Entry<K, V> pollFirstEntry() {
    return pollEnd(false);
  }

  @Override
  public Map.Entry<K, V> pollLastEntry() {
    return pollEnd(true);
  }

  @Override
  public Map.Entry<K, V> lowerEntry(K key) {
    return OrderedMap.snapshot(nearest(key, false, false));
  }

  @Override
  public Map.Entry<K, V> floorEntry(K key) {
    return OrderedMap.snapshot(nearest(key, false, true));
  }

  @Override
  public Map.Entry<K, V> ceilingEntry(K key) {
    return OrderedMap.snapshot(nearest(key, true, true));
  }

  @Override
  public Map.Entry<K, V> higherEntry(K key) {
    return OrderedMap.snapshot(nearest(key, true, false));
  }

  @Override
  public K lowerKey(K key) {
    return keyOf(nearest(key, false, false));
  }

  @Override
  public K floorKey(K key) {
    return keyOf(nearest(key, false, true));
  }

  @Override
  public K ceilingKey(K key) {
    return keyOf(nearest(key, true, true));
  }

  @Override
  public K higherKey(K key) {
    return keyOf(nearest(key, true, false));
  }

  @Override
  public NavigableMap<K, V> descendingMap() {
    TreeMap<K, V> view = view();
    view.descending = !descending;
    return view;
  }

  @Override
  public Set<K> keySet() {
    return navigableKeySet();
  }

  @Override
  public NavigableSet<K> navigableKeySet() {
    return new TreeSet<>(this, false);
  }

  @Override
  public NavigableSet<K> descendingKeySet() {
    return descendingMap().navigableKeySet();
  }

  @Override
  public NavigableMap<K, V> subMap(K from, boolean fromInclusive, K to, boolean toInclusive) {
    return range(new Bound<>(from, fromInclusive), new Bound<>(to, toInclusive));
  }

  @Override
  public NavigableMap<K, V> headMap(K to, boolean inclusive) {
    return range(null, new Bound<>(to, inclusive));
  }

  @Override
  public NavigableMap<K, V> tailMap(K from, boolean inclusive) {
    return range(new Bound<>(from, inclusive), null);
  }

  @Override
  public SortedMap<K, V> subMap(K from, K to) {
    return subMap(from, true, to, false);
  }

  @Override
  public SortedMap<K, V> headMap(K to) {
    return headMap(to, false);
  }

  @Override
  public SortedMap<K, V> tailMap(K from) {
    return tailMap(from, true);
  }

  @Override
  @SuppressWarnings("unchecked")
  public Object clone() {
    try {
      TreeMap<K, V> copy = (TreeMap<K, V>) super.clone();
      copy.own = new TreeMap<>((SortedMap<K, V>) this).own;
      copy.own.map = copy;
      copy.root = copy;
      return copy;
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException(e);
    }
  }
}
