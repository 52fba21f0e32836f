package baton.compiler.library;

import static java.util.Objects.requireNonNull;

import baton.abi.run.Refusals;
import java.io.Serializable;
import java.util.AbstractCollection;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.ConcurrentModificationException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.concurrent.ConcurrentMap;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Takes the place of the JDK's class of this name. It refuses null, and may be changed during a
 * loop over it. Java leaves open whether the loop sees keys that are added, and here it does not.
 */
public class ConcurrentHashMap<K, V> extends AbstractMap<K, V>
    implements ConcurrentMap<K, V>, Serializable {
  private final Map<K, V> entries;

  public ConcurrentHashMap() {
    this(0);
  }

  public ConcurrentHashMap(int capacity) {
    this(capacity, 1);
  }

  public ConcurrentHashMap(int capacity, float loadFactor) {
    this(capacity, loadFactor, 1);
  }

  public ConcurrentHashMap(int capacity, float loadFactor, int threads) {
    if (capacity < 0 || !(loadFactor > 0) || threads <= 0) {
      throw new IllegalArgumentException();
    }
    entries = new HashMap<>();
  }

  public ConcurrentHashMap(Map<? extends K, ? extends V> given) {
    this();
    putAll(given);
  }

  public static <K> KeySetView<K, Boolean> newKeySet() {
    return new KeySetView<>(new ConcurrentHashMap<>(), true);
  }

  @Override
  public int size() {
    return entries.size();
  }

  public long mappingCount() {
    return entries.size();
  }

  @Override
  public V get(Object key) {
    return entries.get(requireNonNull(key));
  }

  @Override
  public boolean containsKey(Object key) {
    return get(key) != null;
  }

  @Override
  public boolean containsValue(Object value) {
    return entries.containsValue(requireNonNull(value));
  }

  @Override
  public V put(K key, V value) {
    return entries.put(requireNonNull(key), requireNonNull(value));
  }

  @Override
  public void putAll(Map<? extends K, ? extends V> given) {
    for (Map.Entry<? extends K, ? extends V> entry : given.entrySet()) {
      entries.put(requireNonNull(entry.getKey()), requireNonNull(entry.getValue()));
    }
  }

  @Override
  public V putIfAbsent(K key, V value) {
    return entries.putIfAbsent(requireNonNull(key), requireNonNull(value));
  }

  @Override
  public V remove(Object key) {
    return entries.remove(requireNonNull(key));
  }

  @Override
  public boolean remove(Object key, Object value) {
    return entries.remove(requireNonNull(key), value);
  }

  @Override
  public V replace(K key, V value) {
    return entries.replace(requireNonNull(key), requireNonNull(value));
  }

  @Override
  public boolean replace(K key, V old, V value) {
    return entries.replace(requireNonNull(key), requireNonNull(old), requireNonNull(value));
  }

  @Override
  public void clear() {
    entries.clear();
  }

  @Override
  public V computeIfAbsent(K key, Function<? super K, ? extends V> function) {
    try {
      return entries.computeIfAbsent(requireNonNull(key), function);
    } catch (ConcurrentModificationException _) {
      throw batonChangedByItsFunction();
    }
  }

  @Override
  public V computeIfPresent(K key, BiFunction<? super K, ? super V, ? extends V> function) {
    try {
      return entries.computeIfPresent(requireNonNull(key), function);
    } catch (ConcurrentModificationException _) {
      throw batonChangedByItsFunction();
    }
  }

  @Override
  public V compute(K key, BiFunction<? super K, ? super V, ? extends V> function) {
    try {
      return entries.compute(requireNonNull(key), function);
    } catch (ConcurrentModificationException _) {
      throw batonChangedByItsFunction();
    }
  }

  @Override
  public V merge(K key, V value, BiFunction<? super V, ? super V, ? extends V> function) {
    try {
      return entries.merge(requireNonNull(key), value, function);
    } catch (ConcurrentModificationException _) {
      throw batonChangedByItsFunction();
    }
  }

  /** What the JDK does then depends on the keys' places in its table. */
  private static Error batonChangedByItsFunction() {
    return Refusals.unsupported(
        "a ConcurrentHashMap was changed by a function that it was running");
  }

  @Override
  public KeySetView<K, V> keySet() {
    return new KeySetView<>(this, null);
  }

  @Override
  public Set<Map.Entry<K, V>> entrySet() {
    return new Entries();
  }

  @Override
  public Collection<V> values() {
    return new Values();
  }

  /** Its value is what an added key gets, or null if none can be added. */
  public static final class KeySetView<K, V> extends AbstractSet<K> implements Serializable {
    private final ConcurrentHashMap<K, V> map;
    private final V value;

    KeySetView(ConcurrentHashMap<K, V> map, V value) {
      this.map = map;
      this.value = value;
    }

    @Override
    public int size() {
      return map.size();
    }

    @Override
    public boolean contains(Object key) {
      return map.containsKey(key);
    }

    @Override
    public boolean add(K key) {
      if (value == null) {
        throw new UnsupportedOperationException();
      }
      return map.entries.putIfAbsent(requireNonNull(key), value) == null;
    }

    @Override
    public boolean remove(Object key) {
      return map.remove(key) != null;
    }

    @Override
    public Iterator<K> iterator() {
      return map.new Cursor<K>() {
        @Override
        K element(K key) {
          return key;
        }
      };
    }
  }

  private final class Values extends AbstractCollection<V> {
    @Override
    public int size() {
      return entries.size();
    }

    @Override
    public boolean contains(Object value) {
      return containsValue(value);
    }

    @Override
    public Iterator<V> iterator() {
      return new Cursor<V>() {
        @Override
        V element(K key) {
          return entries.get(key);
        }
      };
    }
  }

  private final class Entries extends AbstractSet<Map.Entry<K, V>> {
    @Override
    public int size() {
      return entries.size();
    }

    @Override
    public boolean add(Map.Entry<K, V> entry) {
      return entries.put(requireNonNull(entry.getKey()), requireNonNull(entry.getValue())) == null;
    }

    @Override
    public Iterator<Map.Entry<K, V>> iterator() {
      return new Cursor<Map.Entry<K, V>>() {
        @Override
        Map.Entry<K, V> element(K key) {
          return new LiveEntry(key);
        }
      };
    }
  }

  private final class LiveEntry extends FixedEntry<K, V> {
    private V value;

    LiveEntry(K key) {
      super(key, null);
      value = entries.get(key);
    }

    @Override
    public V getValue() {
      return value;
    }

    @Override
    public V setValue(V next) {
      V old = value;
      value = requireNonNull(next);
      put(getKey(), next);
      return old;
    }

    @Override
    public boolean equals(Object other) {
      return new FixedEntry<>(this).equals(other);
    }

    @Override
    public int hashCode() {
      return new FixedEntry<>(this).hashCode();
    }

    @Override
    public String toString() {
      return getKey() + "=" + value;
    }
  }

  /** Goes over the keys that the map had when it was made, and skips those that are gone. */
  private abstract class Cursor<E> implements Iterator<E> {
    private final List<K> keys = new ArrayList<>(entries.keySet());
    private int next;
    private K last;

    abstract E element(K key);

    @Override
    public boolean hasNext() {
      while (next < keys.size() && !entries.containsKey(keys.get(next))) {
        next++;
      }
      return next < keys.size();
    }

    @Override
    public E next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      last = keys.get(next++);
      return element(last);
    }

    @Override
    public void remove() {
      if (last == null) {
        throw new IllegalStateException();
      }
      entries.remove(last);
      last = null;
    }
  }
}
