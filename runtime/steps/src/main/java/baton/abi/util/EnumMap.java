package baton.abi.util;

import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;

/** Stands in for {@link java.util.EnumMap}. Like the JDK's, its iterators never fail fast. */
public class EnumMap<K extends Enum<K>, V> extends TrackedMap<K, V>
    implements Cloneable, Serializable {
  Class<K> keyType;

  private SortedNodes<K, V> nodes = new SortedNodes<>(this);

  /** Makes a blank, for decoding. */
  protected EnumMap() {}

  public EnumMap(Class<K> keyType) {
    this.keyType = Objects.requireNonNull(keyType);
  }

  public EnumMap(EnumMap<K, ? extends V> entries) {
    this((Map<K, ? extends V>) entries);
  }

  @SuppressWarnings("this-escape") // The JDK's constructor calls putAll too.
  public EnumMap(Map<K, ? extends V> entries) {
    if (entries instanceof EnumMap<K, ? extends V> other) {
      keyType = other.keyType;
    } else if (entries.isEmpty()) {
      throw new IllegalArgumentException("Specified map is empty");
    } else {
      keyType = entries.keySet().iterator().next().getDeclaringClass();
    }
    putAll(entries);
  }

  @Override
  public long batonMark() {
    return nodes.mark;
  }

  @Override
  public void batonMark(long mark) {
    nodes.mark = mark;
  }

  /** The index of the first entry whose ordinal is at least this. */
  private int firstFrom(int ordinal) {
    int index = Math.min(ordinal, nodes.count());
    while (index > 0 && nodes.at(index - 1).key.ordinal() >= ordinal) {
      index--;
    }
    return index;
  }

  private int indexOf(Object key) {
    int index = keyType.isInstance(key) ? firstFrom(((Enum<?>) key).ordinal()) : nodes.count();
    return index < nodes.count() && nodes.at(index).key == key ? index : -1;
  }

  @Override
  final int count() {
    return nodes.count();
  }

  @Override
  final boolean inheritsUpdates() {
    return getClass() != EnumMap.class;
  }

  @Override
  final boolean inheritsLookups() {
    return inheritsUpdates();
  }

  @Override
  final int changes() {
    return 0;
  }

  @Override
  final Node<K, V> find(Object key) {
    int index = indexOf(key);
    return index < 0 ? null : nodes.at(index);
  }

  @Override
  final Node<K, V> findOrAdd(K key, V value) {
    int ordinal = keyType.cast(key).ordinal();
    Node<K, V> existing = find(key);
    if (existing == null) {
      nodes.add(firstFrom(ordinal), key, value);
    }
    return existing;
  }

  @Override
  final Node<K, V> delete(Object key) {
    int index = indexOf(key);
    return index < 0 ? null : nodes.take(index);
  }

  /** Compiled code calls it by the JDK's descriptor, whose key is an {@code Enum}. */
  @Override
  public V put(K key, V value) {
    return store(key, value);
  }

  @Override
  public void putAll(Map<? extends K, ? extends V> entries) {
    if (entries instanceof EnumMap) {
      storeAll(entries);
    } else {
      super.putAll(entries);
    }
  }

  @Override
  public void clear() {
    nodes.clear();
  }

  /** An enum map has no reverse order to offer. */
  @Override
  final Iterator<Node<K, V>> nodes(boolean backwards) {
    return new Walker();
  }

  @Override
  @SuppressWarnings("unchecked")
  public EnumMap<K, V> clone() {
    try {
      EnumMap<K, V> copy = (EnumMap<K, V>) super.clone();
      copy.nodes = new SortedNodes<>(copy);
      copy.storeAll(this);
      return copy;
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void writeContents(ValueWriter out) {
    out.writeValue(keyType);
    NodeCodec.write(out, this);
  }

  @Override
  @SuppressWarnings("unchecked")
  public void readContents(ValueReader in) {
    keyType = in.read();
    Node<K, V>[] read = NodeCodec.read(in, Node[]::new, Node::new);
    // A later version may declare the constants in another order.
    Arrays.sort(read, Comparator.comparingInt(EnumMap::ordinalOf));
    nodes.adopt(read);
  }

  private static int ordinalOf(Node<?, ?> node) {
    return node.key instanceof Enum<?> constant ? constant.ordinal() : 0;
  }

  private final class Walker implements Iterator<Node<K, V>> {
    private int nextOrdinal;
    private K last;

    @Override
    public boolean hasNext() {
      return firstFrom(nextOrdinal) < nodes.count();
    }

    @Override
    public Node<K, V> next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      Node<K, V> node = nodes.at(firstFrom(nextOrdinal));
      last = node.key;
      nextOrdinal = last.ordinal() + 1;
      return node;
    }

    @Override
    public void remove() {
      if (last == null) {
        throw new IllegalStateException();
      }
      delete(last);
      last = null;
    }
  }
}
