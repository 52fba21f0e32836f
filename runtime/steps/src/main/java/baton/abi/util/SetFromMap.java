package baton.abi.util;

/** What {@code Collections.newSetFromMap} gives. */
public final class SetFromMap<E> extends KeySet<E> {
  SetFromMap() {
    super(null);
  }

  public SetFromMap(TrackedMap<E, Boolean> map) {
    super(map);
    if (!map.isEmpty()) {
      throw new IllegalArgumentException("Map is non-empty");
    }
  }

  @Override
  public boolean add(E element) {
    return map.put(element, true) == null;
  }
}
