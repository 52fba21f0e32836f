package baton.abi.values;

import baton.abi.codec.HasEntries;
import baton.abi.codec.MapEntry;
import java.util.AbstractMap;

/** What the rules for sharing must know about a stand-in map: which entries are its own. */
public abstract class EntryMap<K, V> extends AbstractMap<K, V> implements HasEntries {
  /** What {@link MapEntry#owner} gives for this map's entries, or null if it has none. */
  protected abstract Object batonOwnerOfEntries();
}
