package baton.client;

import baton.Entity;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The order in which a reply lists the keys of a sorted collection. It stands in for the
 * application's comparator, which a reply cannot hold. Only that could say where any other key
 * belongs, or whether it is the same as one of these, so comparing one throws.
 */
final class ReplyOrder implements Comparator<Object> {
  private static final Map<String, Comparator<?>> NAMED =
      Map.of(
          "natural", Comparator.naturalOrder(),
          "reverse", Collections.reverseOrder(),
          "caseInsensitive", String.CASE_INSENSITIVE_ORDER);

  private final Map<Object, Integer> places = new HashMap<>();

  private ReplyOrder(List<Object> keys) {
    for (Object key : keys) {
      if (places.putIfAbsent(key, places.size()) != null) {
        throw new IllegalArgumentException("its comparator tells equal keys apart");
      }
    }
  }

  /**
   * The comparator that the reply names, where null is the natural order, or else a stand-in.
   *
   * @param name from the reply's details, or empty if they have none
   */
  static Comparator<Object> of(String name, List<Object> keys) {
    Comparator<Object> named = named(name);
    if (named == null || !holdsFor(keys, i -> named.compare(keys.get(i - 1), keys.get(i)) < 0)) {
      return new ReplyOrder(keys);
    }
    return name.equals("natural") ? null : named;
  }

  /**
   * A queue of the elements of that binary heap, in the same places. If the reply does not name its
   * comparator, it throws where it would have to compare.
   */
  static Queue<Object> queueOf(String name, List<Object> heap) {
    Comparator<Object> named = named(name);
    if (named != null
        && holdsFor(heap, i -> named.compare(heap.get((i - 1) / 2), heap.get(i)) <= 0)) {
      Queue<Object> queue = new PriorityQueue<>(name.equals("natural") ? null : named);
      queue.addAll(heap);
      return queue;
    }
    AtomicBoolean isFilled = new AtomicBoolean();
    Queue<Object> queue =
        new PriorityQueue<>(
            (one, other) -> {
              if (isFilled.get()) {
                throw unknownOrder("reorder its elements");
              }
              return 1; // Each stays at the end, where it is added.
            });
    queue.addAll(heap);
    isFilled.set(true);
    return queue;
  }

  @SuppressWarnings("unchecked") // A key that does not fit throws, as it would on the server.
  private static Comparator<Object> named(String name) {
    return (Comparator<Object>) NAMED.get(name);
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
