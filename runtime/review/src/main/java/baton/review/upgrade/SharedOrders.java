package baton.review.upgrade;

import baton.abi.run.Sandbox;
import java.lang.reflect.Array;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The distinct values that a search of the state has met, in their old natural order. One structure
 * may span many entities, so each value must keep its place among those of all the others.
 */
final class SharedOrders {
  /** For each version. It holds about 250,000 small values. */
  static final long MAX_BYTES = 32 << 20;

  static final int BYTES_OF_AN_OBJECT = 64;

  final SharedComparators comparators;
  private final Sandbox old;
  private final Sandbox next;
  private final Map<Class<?>, Ranking> byFamily = new HashMap<>();

  private long bytes;

  SharedOrders(Sandbox old, Sandbox next) {
    this.old = old;
    this.next = next;
    comparators = new SharedComparators(old, next);
  }

  boolean isFull() {
    return bytes > MAX_BYTES;
  }

  /** As {@link Ranking#admits}. */
  boolean admits(Object was, Object now) {
    Ranking met =
        byFamily.computeIfAbsent(
            OrderTrials.familyOf(was.getClass()), _ -> new Ranking(old, null, next, null));
    int size = met.size();
    boolean keepsItsPlace = met.admits(was, now);
    if (met.size() > size) {
      bytes += bytesToKeep(ObjectGraph.from(old.codecs(), was));
    }
    return keepsItsPlace;
  }

  /** An estimate for a value that consists of those objects. */
  static long bytesToKeep(List<Object> parts) {
    return BYTES_OF_AN_OBJECT + parts.stream().mapToLong(SharedOrders::estimatedBytesOf).sum();
  }

  private static long estimatedBytesOf(Object part) {
    return BYTES_OF_AN_OBJECT
        + (part instanceof String text ? text.length() : 0)
        + (part.getClass().isArray() ? (long) Long.BYTES * Array.getLength(part) : 0);
  }
}
