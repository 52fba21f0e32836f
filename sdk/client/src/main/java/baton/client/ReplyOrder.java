package baton.client;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The order in which a reply lists the keys of a sorted collection. It stands in for the
 * application's comparator, which a reply cannot hold. Any other key comes after them.
 */
final class ReplyOrder implements Comparator<Object> {
  private final Map<Object, Integer> places = new HashMap<>();

  private ReplyOrder(List<Object> keys) {
    for (Object key : keys) {
      if (places.putIfAbsent(key, places.size()) != null) {
        throw new IllegalArgumentException("its comparator tells equal keys apart");
      }
    }
  }

  /** The natural order (null) or its reverse, if the keys are in that order. */
  static Comparator<Object> of(List<Object> keys) {
    if (isNatural(keys, 1)) {
      return null;
    }
    return isNatural(keys, -1) ? Collections.reverseOrder() : new ReplyOrder(keys);
  }

  private static boolean isNatural(List<Object> keys, int direction) {
    try {
      return keys.stream().allMatch(Comparable.class::isInstance)
          && IntStream.range(1, keys.size())
              .allMatch(
                  i -> Integer.signum(compareNaturally(keys.get(i), keys.get(i - 1))) == direction);
    } catch (
        RuntimeException
            incomparable) { // They are of different classes, or need an entity's fields.
      return false;
    }
  }

  @SuppressWarnings("unchecked") // Keys that have no natural order throw.
  private static int compareNaturally(Object one, Object other) {
    return ((Comparable<Object>) one).compareTo(other);
  }

  @Override
  public int compare(Object one, Object other) {
    int last = places.size();
    int order = Integer.compare(places.getOrDefault(one, last), places.getOrDefault(other, last));
    return order != 0 || places.containsKey(one) ? order : compareNaturally(one, other);
  }
}
