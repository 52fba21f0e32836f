package baton.review.upgrade;

import baton.abi.run.Sandbox;
import java.util.Comparator;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Values in the old version's form of one order, on which the next version's form must agree. */
final class Ranking {
  private final Comparator<Object> oldOrder;
  private final Comparator<Object> nextOrder;

  /** Each value of the old version's leads to the same value of the next's. */
  private final TreeMap<Object, Object> met;

  /** The comparators are null for the natural order. */
  Ranking(Sandbox old, Comparator<?> was, Sandbox next, Comparator<?> now) {
    oldOrder = (a, b) -> OrderTrials.compare(old, was, a, b);
    nextOrder = (a, b) -> OrderTrials.compare(next, now, a, b);
    met = new TreeMap<>(oldOrder);
  }

  int size() {
    return met.size();
  }

  /**
   * Adds a value, unless it compares otherwise than before with one of its neighbours.
   *
   * @throws IllegalArgumentException as {@link OrderTrials#compare} does
   */
  boolean admits(Object was, Object now) {
    boolean keepsItsPlace =
        Stream.of(met.floorEntry(was), met.higherEntry(was))
            .filter(Objects::nonNull)
            .allMatch(
                neighbour ->
                    oldOrder.compare(was, neighbour.getKey())
                        == nextOrder.compare(now, neighbour.getValue()));
    if (keepsItsPlace) {
      met.putIfAbsent(was, now);
    }
    return keepsItsPlace;
  }
}
