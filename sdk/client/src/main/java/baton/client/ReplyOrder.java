package baton.client;

import baton.Entity;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The order in which a reply lists the keys of a sorted collection. It stands in for the
 * application's comparator, which a reply cannot hold. Only that could say where any other key
 * belongs, or whether it is the same as one of these, so comparing one throws.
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

  /** The sender's comparator if the client has it and can use it, or else a stand-in. */
  @SuppressWarnings("unchecked") // A key that does not fit throws, as it would on the server.
  static Comparator<?> of(Comparator<?> senders, List<Object> keys, boolean isHeap) {
    Comparator<Object> order = (Comparator<Object>) senders;
    IntPredicate isInOrder =
        isHeap
            ? i -> order.compare(keys.get((i - 1) / 2), keys.get(i)) <= 0
            : i -> order.compare(keys.get(i - 1), keys.get(i)) < 0;
    if (order != null && holdsFor(keys, isInOrder)) {
      return order;
    }
    return isHeap ? ofHeap(keys.size()) : new ReplyOrder(keys);
  }

  /** Leaves each element at the end, where it is added, and throws once they are all there. */
  private static Comparator<Object> ofHeap(int size) {
    AtomicInteger comparisonsLeft = new AtomicInteger(size - 1);
    return (one, other) -> {
      if (comparisonsLeft.getAndUpdate(left -> Math.max(0, left - 1)) <= 0) {
        throw unknownOrder("reorder its elements");
      }
      return 1;
    };
  }

  /** A key's natural order may need an entity's fields, which the client does not have. */
  private static boolean holdsFor(List<Object> keys, IntPredicate isInOrder) {
    try {
      return keys.stream().noneMatch(Entity.class::isInstance)
          && IntStream.range(1, keys.size()).allMatch(isInOrder);
    } catch (RuntimeException incomparable) {
      return false;
    }
  }

  private static UnsupportedOperationException unknownOrder(String action) {
    return new UnsupportedOperationException(
        "The server sorted this result by a comparator that the client does not have, so it cannot %s. Copy it into a collection of your own first."
            .formatted(action));
  }

  @Override
  public int compare(Object one, Object other) {
    return Integer.compare(placeOf(one), placeOf(other));
  }

  private int placeOf(Object key) {
    if (!places.containsKey(key)) {
      throw unknownOrder("search for " + key + ", which is not among its keys");
    }
    return places.get(key);
  }
}
