package baton.steps.calls;

import baton.abi.util.OwnKeys;
import baton.description.ContainerKinds;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.Spliterator;

/**
 * Names the order of a sorted collection or a priority queue in a reply's details. The JSON has the
 * keys in order, but does not show which keys the comparator would take for one of them, or where
 * it would put another.
 */
public final class KeyOrders {
  private KeyOrders() {}

  /** Empty if the value has no such order, or if a client that knows its type needs none. */
  public static Optional<String> detailOf(Object value, Class<?> declared) {
    Object base = OwnKeys.beneathViews(value);
    boolean isQueue = Queue.class.isAssignableFrom(declared);
    boolean isPriorityQueue =
        base instanceof PriorityQueue || base instanceof baton.abi.util.PriorityQueue;
    String order =
        (isQueue || !isPriorityQueue) && orderOf(base) instanceof Comparator<?> found
            ? nameOf(found)
            : null;
    boolean showsOrder =
        isQueue
            || SortedSet.class.isAssignableFrom(declared)
            || SortedMap.class.isAssignableFrom(declared);
    return Optional.ofNullable(order).filter(_ -> showsOrder || !agreesWithEquals(order, base));
  }

  /** Whether it is a set or a map, or a view of one, that keeps the order it is filled in. */
  static boolean isLinked(Object value) {
    Object base = OwnKeys.beneathViews(value);
    return switch (base) {
      case SortedSet<?> _, SortedMap<?, ?> _ -> false;
      case SequencedSet<?> _, SequencedMap<?, ?> _ -> true;
      case Set<?> _, Map<?, ?> _ when base.getClass().getModule().isNamed() ->
          (keysOf(base).spliterator().characteristics()
                  & (Spliterator.ORDERED | Spliterator.SORTED))
              == Spliterator.ORDERED;
      case null, default -> false;
    };
  }

  static Collection<?> keysOf(Object collection) {
    return collection instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) collection;
  }

  /** The comparator of a sorted container or of a view of one, and otherwise null. */
  static Comparator<?> orderOf(Object value) {
    return switch (OwnKeys.beneathViews(value)) {
      case SortedSet<?> set -> plainFormOf(set.comparator());
      case SortedMap<?, ?> map -> plainFormOf(map.comparator());
      case PriorityQueue<?> queue -> plainFormOf(queue.comparator());
      case baton.abi.util.PriorityQueue<?> queue -> plainFormOf(queue.comparator());
      case Set<?> set when mayBeAView(set) -> orderOfView(set);
      case Map<?, ?> map when mayBeAView(map) -> orderOfView(map.keySet());
      default -> null;
    };
  }

  private static Comparator<?> plainFormOf(Comparator<?> order) {
    return order == null ? Comparator.naturalOrder() : (Comparator<?>) OwnKeys.plainFormOf(order);
  }

  private static String nameOf(Comparator<?> order) {
    return Objects.requireNonNullElse(ContainerKinds.nameOf(order), "other");
  }

  /** The compiler puts classes of its own in the place of the JDK's synchronized views. */
  private static boolean mayBeAView(Object collection) {
    return collection.getClass().getModule().isNamed()
        || collection.getClass().getName().startsWith("baton.library.Synchronized");
  }

  /** Of such a view, only the spliterator tells. */
  private static Comparator<?> orderOfView(Set<?> keys) {
    Spliterator<?> elements = keys.spliterator();
    return elements.hasCharacteristics(Spliterator.SORTED)
        ? plainFormOf(elements.getComparator())
        : null;
  }

  /** Whether it finds the same keys as a hash table would. */
  private static boolean agreesWithEquals(String order, Object collection) {
    Collection<?> keys = keysOf(collection);
    if (keys.isEmpty()) {
      return true;
    }
    return switch (keys.iterator().next()) {
      case String _, Integer _, Long _, Enum<?> _ -> order.matches("natural|reverse");
      case null, default -> false;
    };
  }
}
