package baton.compiler.library;

import java.io.Serializable;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/** What {@code Collections.synchronizedMap} gives. */
public class SynchronizedMap<K, V> implements Map<K, V>, Serializable {
  private final Map<K, V> map;

  // The JDK gives the same view each time.
  private transient Set<K> keys;
  private transient Set<Entry<K, V>> entries;
  private transient Collection<V> values;

  private SynchronizedMap(Map<K, V> map) {
    this.map = Objects.requireNonNull(map);
  }

  public static <K, V> Map<K, V> synchronizedMap(Map<K, V> map) {
    return new SynchronizedMap<>(map);
  }

  @Override
  public boolean equals(Object other) {
    return this == other || map.equals(other);
  }

  @Override
  public int hashCode() {
    return map.hashCode();
  }

  @Override
  public String toString() {
    return map.toString();
  }

  @Override
  public int size() {
    return map.size();
  }

  @Override
  public boolean isEmpty() {
    return map.isEmpty();
  }

  @Override
  public boolean containsKey(Object key) {
    return map.containsKey(key);
  }

  @Override
  public boolean containsValue(Object value) {
    return map.containsValue(value);
  }

  @Override
  public V get(Object key) {
    return map.get(key);
  }

  @Override
  public V put(K key, V value) {
    return map.put(key, value);
  }

  @Override
  public V remove(Object key) {
    return map.remove(key);
  }

  @Override
  public void putAll(Map<? extends K, ? extends V> others) {
    map.putAll(others);
  }

  @Override
  public void clear() {
    map.clear();
  }

  @Override
  public Set<K> keySet() {
    if (keys == null) {
      keys = new SynchronizedSet<>(map.keySet());
    }
    return keys;
  }

  @Override
  public Set<Entry<K, V>> entrySet() {
    if (entries == null) {
      entries = new SynchronizedSet<>(map.entrySet());
    }
    return entries;
  }

  @Override
  public Collection<V> values() {
    if (values == null) {
      values = new SynchronizedCollection<>(map.values());
    }
    return values;
  }

  @Override
  public V getOrDefault(Object key, V fallback) {
    return map.getOrDefault(key, fallback);
  }

  @Override
  public void forEach(BiConsumer<? super K, ? super V> action) {
    map.forEach(action);
  }

  @Override
  public void replaceAll(BiFunction<? super K, ? super V, ? extends V> function) {
    map.replaceAll(function);
  }

  @Override
  public V putIfAbsent(K key, V value) {
    return map.putIfAbsent(key, value);
  }

  @Override
  public boolean remove(Object key, Object value) {
    return map.remove(key, value);
  }

  @Override
  public boolean replace(K key, V old, V next) {
    return map.replace(key, old, next);
  }

  @Override
  public V replace(K key, V value) {
    return map.replace(key, value);
  }

  @Override
  public V computeIfAbsent(K key, Function<? super K, ? extends V> function) {
    return map.computeIfAbsent(key, function);
  }

  @Override
  public V computeIfPresent(K key, BiFunction<? super K, ? super V, ? extends V> function) {
    return map.computeIfPresent(key, function);
  }

  @Override
  public V compute(K key, BiFunction<? super K, ? super V, ? extends V> function) {
    return map.compute(key, function);
  }

  @Override
  public V merge(K key, V value, BiFunction<? super V, ? super V, ? extends V> function) {
    return map.merge(key, value, function);
  }
}
