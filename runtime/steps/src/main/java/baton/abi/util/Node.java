package baton.abi.util;

import baton.abi.codec.Encodable;
import baton.abi.codec.MapEntry;
import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.journal.Journal;
import baton.abi.journal.MarkWord;
import baton.abi.journal.ObjectPart;
import baton.abi.journal.Tracked;
import baton.abi.values.Barriers;
import java.util.Map;

/**
 * A map's entry. One that passes to another entity is frozen, and its copy belongs to no map. So
 * the copy is outdated once the map's owner gives the entry another value. One that is still part
 * of its map cannot be stored apart from it.
 */
public class Node<K, V> extends MapEntry
    implements Map.Entry<K, V>, Tracked, ObjectPart, Encodable {
  K key;
  V value;

  /** The holder of the map's mark, or null. */
  Tracked owner;

  long mark;

  Node() {}

  Node(Tracked owner, K key, V value, long mark) {
    this.owner = owner;
    this.key = key;
    this.value = value;
    this.mark = mark;
  }

  @Override
  public final Object owner() {
    return owner;
  }

  @Override
  public final Object batonWhole() {
    return owner instanceof ObjectPart part ? part.batonWhole() : owner == null ? this : owner;
  }

  @Override
  public K getKey() {
    return key;
  }

  @Override
  public V getValue() {
    if (owner != null) {
      Barriers.beforeReading(owner.batonMark());
    }
    Barriers.beforeReading(mark);
    return value;
  }

  @Override
  public V setValue(V next) {
    V old = value;
    Journal journal = Barriers.journal();
    if (MarkWord.isFrozen(mark) && owner != null && MarkWord.isFrozen(Barriers.revokeEntry(this))) {
      throw journal.frozenInstanceOf(Node.class); // As its copies do, whichever map it is from.
    } else if (owner == null || Barriers.isOldOnceRevoked(journal, owner, owner.batonMark())) {
      Barriers.beforeReference(this, mark, 0, old, next);
    }
    value = next;
    if (owner != null && MarkWord.isInState(owner.batonMark())) {
      journal.removals().add(old);
      journal.additions().add(batonWhole(), next);
    }
    return old;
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
  public void saveFields(Journal journal) {
    journal.record(this, 0, 0, value);
  }

  @Override
  @SuppressWarnings("unchecked")
  public void batonRestore(int slot, long unused, Object old) {
    value = (V) old;
  }

  @Override
  public void writeContents(ValueWriter out) {
    if (owner != null && !MarkWord.isFrozen(mark)) {
      out.refuse(this, "live entry of a map");
    }
    out.writeValue(key);
    out.writeValue(getValue());
  }

  @Override
  public void readContents(ValueReader in) {
    key = in.read();
    value = in.read();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Map.Entry<?, ?> entry
        && Identity.equal(key, entry.getKey())
        && Identity.equal(getValue(), entry.getValue());
  }

  @Override
  public int hashCode() {
    return Hashes.of(key) ^ Hashes.of(getValue());
  }

  @Override
  public String toString() {
    return key + "=" + getValue();
  }
}
