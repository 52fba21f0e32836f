package baton.compiler.library;

import java.io.Serializable;
import java.util.Map;
import java.util.Objects;

/** Takes the place of {@code SimpleImmutableEntry} as the superclass of a dependency's entry. */
public class FixedEntry<K, V> implements Map.Entry<K, V>, Serializable {
  private final K key;
  private final V value;

  public FixedEntry(K key, V value) {
    this.key = key;
    this.value = value;
  }

  public FixedEntry(Map.Entry<? extends K, ? extends V> entry) {
    this(entry.getKey(), entry.getValue());
  }

  @Override
  public K getKey() {
    return key;
  }

  @Override
  public V getValue() {
    return value;
  }

  @Override
  public V setValue(V next) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Map.Entry<?, ?> entry
        && isEqual(key, entry.getKey())
        && isEqual(value, entry.getValue());
  }

  private static boolean isEqual(Object own, Object other) {
    return own == null ? other == null : own.equals(other);
  }

  @Override
  public int hashCode() {
    return Objects.hashCode(key) ^ Objects.hashCode(value);
  }

  @Override
  public String toString() {
    return key + "=" + value;
  }
}
