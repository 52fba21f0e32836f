package baton.abi.util;

import baton.abi.values.Barriers;
import java.io.Serializable;
import java.util.Map;

/**
 * Stands in for {@link java.util.AbstractMap.SimpleEntry}. A subclass is refused if it is
 * instantiated, but must load if it is not.
 */
public class SimpleEntry<K, V> extends Node<K, V> implements Serializable {
  protected SimpleEntry() {}

  public SimpleEntry(K key, V value) {
    super(null, key, value, Barriers.newMark());
  }

  public SimpleEntry(Map.Entry<? extends K, ? extends V> entry) {
    this(entry.getKey(), entry.getValue());
  }
}
