package baton.abi.util;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The keys of a map or a queue as they lie, for code that inspects them from outside. Nothing here
 * goes through a method that a subclass of the application's could override, or that would reorder
 * the map.
 */
public final class OwnKeys {
  private final TrackedMap<?, ?> map;
  private final List<Node<?, ?>> nodes = new java.util.ArrayList<>();
  private final List<Object> keys = new java.util.ArrayList<>();

  private OwnKeys(TrackedMap<?, ?> map) {
    this.map = map;
  }

  /** A view has none of its own. */
  public static OwnKeys of(TrackedMap<?, ?> map) {
    OwnKeys own = new OwnKeys(map);
    if (map.holdsEntries()) {
      map.nodes(false).forEachRemaining(own.nodes::add);
      own.nodes.forEach(node -> own.keys.add(node.key));
    }
    return own;
  }

  /** The collection whose keys a read-only view or a set from a map shows, or else the value. */
  public static Object beneathViews(Object value) {
    return switch (value) {
      case ReadOnlyCollection<?> view -> beneathViews(view.backing);
      case ReadOnlyMap<?, ?> view -> beneathViews(view.backing);
      case SetFromMap<?> view -> view.map;
      default -> value;
    };
  }

  /** The JDK's constant for that order, if it has one, or else the comparator itself. */
  public static Object plainFormOf(Comparator<?> order) {
    return Composed.orJdksConstant(order);
  }

  public static boolean isInAccessOrder(LinkedHashMap<?, ?> map) {
    return map.inAccessOrder;
  }

  public List<Object> keys() {
    return keys;
  }

  /** Whether a search for the key at that index finds that very entry. */
  public boolean isFound(int index) {
    return map.find(keys.get(index)) == nodes.get(index);
  }

  /** Null for the natural order. */
  public static Comparator<?> orderOf(TreeMap<?, ?> map) {
    return map.order;
  }

  public static Comparator<?> orderOf(PriorityQueue<?> queue) {
    return queue.order;
  }

  /** The elements of the binary heap, by their indexes in it. */
  public static List<?> heapOf(PriorityQueue<?> queue) {
    return IntStream.range(0, queue.elements.count()).mapToObj(queue.elements::at).toList();
  }
}
