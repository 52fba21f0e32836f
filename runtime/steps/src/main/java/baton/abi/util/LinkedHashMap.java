package baton.abi.util;

import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.util.HashTable.Link;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BiConsumer;

/** Stands in for {@link java.util.LinkedHashMap}. */
public class LinkedHashMap<K, V> extends HashMap<K, V> implements OrderedMap<K, V> {
  boolean inAccessOrder;

  public LinkedHashMap() {}

  public LinkedHashMap(int capacity) {
    super(capacity);
  }

  public LinkedHashMap(int capacity, float loadFactor) {
    super(capacity, loadFactor);
  }

  public LinkedHashMap(int capacity, float loadFactor, boolean inAccessOrder) {
    super(capacity, loadFactor);
    this.inAccessOrder = inAccessOrder;
  }

  public LinkedHashMap(Map<? extends K, ? extends V> entries) {
    super(entries);
  }

  public static <K, V> LinkedHashMap<K, V> newLinkedHashMap(int expectedCount) {
    return new LinkedHashMap<>(expectedCount);
  }

  protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
    return false;
  }

  @Override
  final Node<K, V> findOrAdd(K key, V value) {
    Link<K, V> existing = findOrAddAtEnd(key, value, false);
    if (existing == null) {
      evictIfAsked();
    }
    return existing;
  }

  @Override
  final void touch(Node<K, V> node) {
    if (inAccessOrder) {
      moveToEnd((Link<K, V>) node, false);
    }
  }

  @Override
  final V putAtEnd(K key, V value, boolean first) {
    Link<K, V> existing = findOrAddAtEnd(key, value, first);
    if (existing == null) {
      evictIfAsked();
      return null;
    }
    moveToEnd(existing, first);
    return existing.setValue(value);
  }

  private void moveToEnd(Link<K, V> link, boolean first) {
    if (link != (first ? table.ends.after : table.ends.before)) {
      table.remove(link);
      table.add(link, first);
    }
  }

  private void evictIfAsked() {
    Link<K, V> eldest = table.ends.after;
    if (removeEldestEntry(eldest)) {
      delete(eldest.key);
    }
  }

  @Override
  public SequencedMap<K, V> reversed() {
    return new ReversedMap<>(this);
  }

  @Override
  public final void batonList(Contents contents) {
    contents.setting(inAccessOrder);
    super.batonList(contents);
  }

  @Override
  public void writeContents(ValueWriter out) {
    out.writeBoolean(inAccessOrder);
    super.writeContents(out);
  }

  @Override
  public void readContents(ValueReader in) {
    inAccessOrder = in.readBoolean();
    super.readContents(in);
  }

  /**
   * As the JDK's does, it goes on to entries that the action adds, and complains only at the end.
   */
  @Override
  public void forEach(BiConsumer<? super K, ? super V> action) {
    Objects.requireNonNull(action);
    int expectedChanges = changes();
    HashTable.Link<K, V> link = table.ends.after;
    for (int turn = 0; link != table.ends && turn < size(); turn++, link = link.after) {
      action.accept(link.key, link.value);
    }
    requireUnchanged(expectedChanges);
  }
}
