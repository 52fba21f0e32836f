package baton.abi.util;

import baton.abi.codec.Encodable;
import baton.abi.codec.MapEntry;
import baton.abi.journal.Tracked;
import baton.abi.values.EntryMap;
import java.util.Collection;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/** All of {@link Map}, in terms of a few operations that an application's subclass cannot see. */
public abstract class TrackedMap<K, V> extends EntryMap<K, V> implements Tracked, Encodable {
  TrackedMap() {}

  @Override
  protected final Object batonOwnerOfEntries() {
    Node<?, ?> first = holdsEntries() ? end(false) : null;
    return first == null ? null : first.owner;
  }

  @Override
  public final Iterator<? extends MapEntry> batonEntries() {
    return holdsEntries() ? nodes(false) : Collections.emptyIterator();
  }

  /** False for a view of another map. */
  boolean holdsEntries() {
    return true;
  }

  abstract int count();

  abstract int changes();

  /** Null if the key is absent. */
  abstract Node<K, V> find(Object key);

  /** Returns the key's node if it has one, and otherwise adds one and returns null. */
  abstract Node<K, V> findOrAdd(K key, V value);

  /** Returns the node that it removed, or null. */
  abstract Node<K, V> delete(Object key);

  abstract Iterator<Node<K, V>> nodes(boolean backwards);

  /** Follows every use of an existing node, for maps that are kept in order of access. */
  void touch(Node<K, V> node) {}

  /** Throws if this kind of map never changes, even where the call would change nothing. */
  void requireWritable() {}

  /**
   * Whether the JDK's class leaves {@code merge} and its like to {@link Map}, and a subclass could
   * tell, since those call its {@code get}, {@code put} and {@code remove}.
   */
  boolean inheritsUpdates() {
    return false;
  }

  /** The same for {@code putAll}, {@code getOrDefault} and removing a key with its value. */
  boolean inheritsLookups() {
    return false;
  }

  /** Adds a key at one end, or moves it there. Only maps kept in order of insertion can. */
  V putAtEnd(K key, V value, boolean first) {
    throw new UnsupportedOperationException();
  }

  final void requireUnchanged(int expectedChanges) {
    if (changes() != expectedChanges) {
      throw new ConcurrentModificationException();
    }
  }

  final Node<K, V> end(boolean last) {
    Iterator<Node<K, V>> nodes = nodes(last);
    return nodes.hasNext() ? nodes.next() : null;
  }

  final Map.Entry<K, V> pollEnd(boolean last) {
    requireWritable();
    Iterator<Node<K, V>> nodes = nodes(last);
    if (!nodes.hasNext()) {
      return null;
    }
    Map.Entry<K, V> entry = OrderedMap.snapshot(nodes.next());
    nodes.remove();
    return entry;
  }

  final V store(K key, V value) {
    requireWritable();
    Node<K, V> node = findOrAdd(key, value);
    return node == null ? null : update(node, value);
  }

  private V update(Node<K, V> node, V value) {
    V old = node.setValue(value);
    touch(node);
    return old;
  }

  private V use(Node<K, V> node) {
    touch(node);
    return node.value;
  }

  /** Gives a key the value that a function computed, where null means none. */
  private V settle(K key, Node<K, V> node, V value, int expectedChanges) {
    requireUnchanged(expectedChanges);
    if (value == null && node != null) {
      delete(key);
    } else if (node != null) {
      update(node, value);
    } else if (value != null) {
      findOrAdd(key, value);
    }
    return value;
  }

  private Node<K, V> findToChange(Object key) {
    requireWritable();
    return find(key);
  }

  @Override
  public int size() {
    return count();
  }

  @Override
  public boolean containsKey(Object key) {
    return find(key) != null;
  }

  @Override
  public boolean containsValue(Object value) {
    for (Iterator<Node<K, V>> nodes = nodes(false); nodes.hasNext(); ) {
      if (Identity.equal(value, nodes.next().value)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public V get(Object key) {
    Node<K, V> node = find(key);
    return node == null ? null : use(node);
  }

  @Override
  public V getOrDefault(Object key, V fallback) {
    if (inheritsLookups()) {
      return super.getOrDefault(key, fallback);
    }
    Node<K, V> node = find(key);
    return node == null ? fallback : use(node);
  }

  @Override
  public V put(K key, V value) {
    return store(key, value);
  }

  @Override
  public void putAll(Map<? extends K, ? extends V> entries) {
    if (inheritsLookups()) {
      super.putAll(entries);
    } else {
      storeAll(entries);
    }
  }

  final void storeAll(Map<? extends K, ? extends V> entries) {
    requireWritable();
    for (Map.Entry<? extends K, ? extends V> entry : entries.entrySet()) {
      store(entry.getKey(), entry.getValue());
    }
  }

  @Override
  public V putIfAbsent(K key, V value) {
    if (inheritsUpdates()) {
      return super.putIfAbsent(key, value);
    }
    requireWritable();
    Node<K, V> node = findOrAdd(key, value);
    return node == null ? null : node.value == null ? update(node, value) : use(node);
  }

  @Override
  public V remove(Object key) {
    requireWritable();
    Node<K, V> node = delete(key);
    return node == null ? null : node.value;
  }

  @Override
  public boolean remove(Object key, Object value) {
    if (inheritsLookups()) {
      return super.remove(key, value);
    }
    Node<K, V> node = findToChange(key);
    return node != null && Identity.equal(value, node.value) && delete(key) != null;
  }

  @Override
  public V replace(K key, V value) {
    if (inheritsUpdates()) {
      return super.replace(key, value);
    }
    Node<K, V> node = findToChange(key);
    return node == null ? null : update(node, value);
  }

  @Override
  public boolean replace(K key, V expected, V value) {
    if (inheritsUpdates()) {
      return super.replace(key, expected, value);
    }
    Node<K, V> node = findToChange(key);
    int expectedChanges = changes();
    boolean matches = node != null && Identity.equal(node.value, expected);
    // The application's equals may have removed the node, which must then stay unlinked.
    if (matches && (changes() == expectedChanges || find(key) == node)) {
      update(node, value);
    }
    return matches;
  }

  @Override
  public V computeIfAbsent(K key, Function<? super K, ? extends V> function) {
    if (inheritsUpdates()) {
      return super.computeIfAbsent(key, function);
    }
    Objects.requireNonNull(function);
    Node<K, V> node = findToChange(key);
    if (node != null && node.value != null) {
      return use(node);
    }
    int expectedChanges = changes();
    V value = function.apply(key);
    return settle(key, value == null ? null : node, value, expectedChanges);
  }

  @Override
  public V computeIfPresent(K key, BiFunction<? super K, ? super V, ? extends V> function) {
    if (inheritsUpdates()) {
      return super.computeIfPresent(key, function);
    }
    Objects.requireNonNull(function);
    Node<K, V> node = findToChange(key);
    int expectedChanges = changes();
    return node == null || node.value == null
        ? null
        : settle(key, node, function.apply(key, node.value), expectedChanges);
  }

  @Override
  public V compute(K key, BiFunction<? super K, ? super V, ? extends V> function) {
    if (inheritsUpdates()) {
      return super.compute(key, function);
    }
    Objects.requireNonNull(function);
    Node<K, V> node = findToChange(key);
    int expectedChanges = changes();
    return settle(
        key, node, function.apply(key, node == null ? null : node.value), expectedChanges);
  }

  @Override
  public V merge(K key, V value, BiFunction<? super V, ? super V, ? extends V> function) {
    if (inheritsUpdates()) {
      return super.merge(key, value, function);
    }
    Objects.requireNonNull(value);
    Objects.requireNonNull(function);
    Node<K, V> node = findToChange(key);
    int expectedChanges = changes();
    V merged = node == null || node.value == null ? value : function.apply(node.value, value);
    return settle(key, node, merged, expectedChanges);
  }

  @Override
  public void forEach(BiConsumer<? super K, ? super V> action) {
    Objects.requireNonNull(action);
    int expectedChanges = changes();
    nodes(false).forEachRemaining(node -> action.accept(node.key, node.value));
    requireUnchanged(expectedChanges);
  }

  @Override
  public void replaceAll(BiFunction<? super K, ? super V, ? extends V> function) {
    Objects.requireNonNull(function);
    requireWritable();
    int expectedChanges = changes();
    nodes(false).forEachRemaining(node -> node.setValue(function.apply(node.key, node.value)));
    requireUnchanged(expectedChanges);
  }

  @Override
  public void clear() {
    requireWritable();
    for (Iterator<Node<K, V>> nodes = nodes(true); nodes.hasNext(); nodes.remove()) {
      nodes.next();
    }
  }

  @Override
  public Set<K> keySet() {
    return new Keys<>(this);
  }

  @Override
  public Collection<V> values() {
    return new MapValues<>(this);
  }

  @Override
  public Set<Map.Entry<K, V>> entrySet() {
    return new Entries<>(this);
  }

  @Override
  public boolean equals(Object other) {
    return Equality.maps(this, other);
  }

  @Override
  public int hashCode() {
    return Hashes.ofSet(entrySet());
  }
}
