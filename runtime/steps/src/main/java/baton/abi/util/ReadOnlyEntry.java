package baton.abi.util;

import baton.abi.JdkNames;
import baton.abi.codec.Encodable;
import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.journal.MarkWord;
import baton.abi.journal.Tracked;
import baton.abi.values.Barriers;
import baton.abi.values.Context;
import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.Map;

/** An entry of a read-only view of a map. As in the JDK, it shows what the map has now. */
public final class ReadOnlyEntry<K, V> implements Map.Entry<K, V>, Tracked, Encodable {
  private Map.Entry<K, V> entry;
  private long mark = Barriers.newMark();

  ReadOnlyEntry() {}

  /**
   * An entry that does not follow its map, as those of the JDK's immutable and concurrent maps do
   * not, is copied instead. The copy can be passed and stored without the map.
   */
  static <K, V> Map.Entry<K, V> of(Map.Entry<K, V> entry) {
    if (!(entry instanceof Tracked)
        || (!(entry instanceof Node) && JdkNames.isSubstitute(entry.getClass()))
        || Context.runsLegacyJar()
        || isOfMapThatNeverChanges(entry)) {
      return new SimpleImmutableEntry<>(entry);
    }
    ReadOnlyEntry<K, V> view = new ReadOnlyEntry<>();
    view.entry = entry instanceof ReadOnlyEntry<K, V> other ? other.entry : entry;
    return view;
  }

  private static boolean isOfMapThatNeverChanges(Map.Entry<?, ?> entry) {
    return entry instanceof Node<?, ?> node
        && node.owner != null
        && MarkWord.isFrozen(node.owner.batonMark())
        && Context.current() instanceof Context context
        && !context.values.borrows.isBorrowed(node.owner.batonMark());
  }

  @Override
  public K getKey() {
    return entry.getKey();
  }

  @Override
  public V getValue() {
    return entry.getValue();
  }

  @Override
  public V setValue(V next) {
    throw new UnsupportedOperationException();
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
  public void writeContents(ValueWriter out) {
    out.writeValue(entry);
  }

  @Override
  public void readContents(ValueReader in) {
    entry = in.read();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Map.Entry<?, ?> that
        && Identity.equal(getKey(), that.getKey())
        && Identity.equal(getValue(), that.getValue());
  }

  @Override
  public int hashCode() {
    return Hashes.of(entry);
  }

  @Override
  public String toString() {
    return entry.toString();
  }
}
