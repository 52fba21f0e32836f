package baton.steps.upgrade;

import baton.steps.upgrade.KeyCheck.Sandbox;
import java.lang.reflect.Array;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The distinct values that a search of the state has met, in their old natural order. One structure
 * may span many entities, so each value must keep its place among those of all the others.
 */
final class SharedOrders {
  /** For each version. It holds about 250,000 small values. */
  private static final long MAX_BYTES = 32 << 20;

  private static final int BYTES_OF_AN_OBJECT = 64;

  private final Sandbox old;
  private final Sandbox next;

  /** Each value of the old version's leads to the same value of the next's. */
  private final Map<Class<?>, TreeMap<Object, Object>> byFamily = new HashMap<>();

  private long bytes;

  SharedOrders(Sandbox old, Sandbox next) {
    this.old = old;
    this.next = next;
  }

  boolean isFull() {
    return bytes > MAX_BYTES;
  }

  /**
   * Adds a value, unless it compares otherwise than before with one of its neighbours.
   *
   * @throws IllegalArgumentException as {@link OrderProbe#compare} does
   */
  boolean admits(Object was, Object now) {
    TreeMap<Object, Object> met =
        byFamily.computeIfAbsent(
            OrderProbe.familyOf(was.getClass()),
            _ -> new TreeMap<>((a, b) -> OrderProbe.compare(old, null, a, b)));
    boolean keepsItsPlace =
        Stream.of(met.floorEntry(was), met.higherEntry(was))
            .filter(Objects::nonNull)
            .allMatch(
                neighbour ->
                    OrderProbe.compare(old, null, was, neighbour.getKey())
                        == OrderProbe.compare(next, null, now, neighbour.getValue()));
    if (keepsItsPlace && met.putIfAbsent(was, now) == null) {
      bytes += BYTES_OF_AN_OBJECT;
      ObjectGraph.from(old.codecs(), was).forEach(part -> bytes += estimatedBytesOf(part));
    }
    return keepsItsPlace;
  }

  private static long estimatedBytesOf(Object part) {
    return BYTES_OF_AN_OBJECT
        + (part instanceof String text ? text.length() : 0)
        + (part.getClass().isArray() ? (long) Long.BYTES * Array.getLength(part) : 0);
  }
}
