package baton.abi.codec;

import java.util.Iterator;

/** A stand-in map. A walk over it meets its keys and values, but not its entries. */
public interface HasEntries {
  /** The map's own entries, in order. A view of another map has none. */
  Iterator<? extends MapEntry> batonEntries();
}
