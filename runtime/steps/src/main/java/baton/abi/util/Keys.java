package baton.abi.util;

import java.util.SequencedSet;

/** What {@code keySet} gives. */
final class Keys<K> extends KeySet<K> implements SequencedSet<K> {
  Keys() {
    this(null);
  }

  Keys(TrackedMap<K, ?> map) {
    super(map);
  }

  @Override
  public SequencedSet<K> reversed() {
    return new Keys<>(ReversedMap.of(map));
  }
}
