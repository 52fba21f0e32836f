package baton.abi.digest;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/** The places that a transaction has written so far. Each is an object and a number within it. */
final class Places {
  private static final int MOST_SCANNED = 16;

  private record Place(Object holder, int number) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Place place && holder == place.holder && number == place.number;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(holder) + number;
    }
  }

  private final Object[] holders = new Object[MOST_SCANNED];
  private final int[] numbers = new int[MOST_SCANNED];
  private int count;

  /** Null unless the arrays are full. */
  private Set<Place> others;

  /** Returns whether it is new. */
  boolean add(Object holder, int number) {
    for (int i = 0; i < count; i++) {
      if (numbers[i] == number && holders[i] == holder) {
        return false;
      }
    }
    if (count < MOST_SCANNED) {
      holders[count] = holder;
      numbers[count++] = number;
      return true;
    }
    others = others == null ? new HashSet<>() : others;
    return others.add(new Place(holder, number));
  }

  void clear() {
    Arrays.fill(holders, 0, count, null);
    count = 0;
    others = null;
  }
}
