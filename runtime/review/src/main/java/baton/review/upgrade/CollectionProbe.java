package baton.review.upgrade;

import baton.abi.MethodTest;
import baton.abi.codec.StoredClasses;
import baton.abi.run.Sandbox;
import baton.abi.util.HashMap;
import baton.abi.util.HashSet;
import baton.abi.util.OwnKeys;
import baton.abi.util.PriorityQueue;
import baton.abi.util.TreeMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Tries one decoded collection under one version's code. Every set and map must find each key as
 * itself, and every sorted collection and queue must be in order.
 */
final class CollectionProbe {
  enum Fault {
    KEY_LOST,
    OUT_OF_ORDER,
    /** The code threw, or needed an entity or the request, so the rest is unknown. */
    FAILS
  }

  /**
   * What one collection showed.
   *
   * @param ranks how each comparator that it holds would sort its elements. Only a collection of
   *     the application's or a library's own has them, since we do not know its layout.
   * @param distinctCounts how many different elements it has, if it is a multiset
   */
  record Findings(Set<Fault> faults, List<Integer> ranks, List<Integer> distinctCounts) {
    static final Findings NONE = new Findings(Set.of(), List.of(), List.of());
  }

  /** The keys of a sorted map or of a heap, as they lay at some moment. */
  record Layout(List<?> keys, Comparator<?> order, boolean isHeap) {
    /** Null for any other collection. */
    static Layout of(Object collection) {
      return switch (collection) {
        case TreeMap<?, ?> map -> new Layout(OwnKeys.of(map).keys(), OwnKeys.orderOf(map), false);
        case PriorityQueue<?> queue ->
            new Layout(OwnKeys.heapOf(queue), OwnKeys.orderOf(queue), true);
        default -> null;
      };
    }
  }

  static final MethodTest HAS_DEFAULT_EQUALS =
      new MethodTest("equals", MethodTest::isDefault, Object.class);

  private final Sandbox sandbox;
  private final int maxKeys;
  private final Set<Fault> faults = EnumSet.noneOf(Fault.class);
  private final List<Integer> ranks = new ArrayList<>();
  private final List<Integer> distinctCounts = new ArrayList<>();

  private CollectionProbe(Sandbox sandbox, int maxKeys) {
    this.sandbox = sandbox;
    this.maxKeys = maxKeys;
  }

  /** A collection has no more stored keys than bytes. One such as a range computes the rest. */
  static Findings run(Sandbox sandbox, Object collection, int storedBytes) {
    CollectionProbe probe = new CollectionProbe(sandbox, storedBytes);
    switch (collection) {
      case HashMap<?, ?> map -> probe.checkFinds(OwnKeys.of(map));
      case TreeMap<?, ?> map -> probe.checkTree(map);
      case PriorityQueue<?> queue -> probe.checkHeap(OwnKeys.heapOf(queue), OwnKeys.orderOf(queue));
      case Layout heap when heap.isHeap() -> probe.checkHeap(heap.keys(), heap.order());
      case Layout sorted -> probe.checkRising(sorted.keys(), sorted.order());
      default -> {
        // The other stand-ins do not compare, or are views of a collection that is probed itself.
        if (isOwn(collection)) {
          probe.checkOwn(collection);
        }
      }
    }
    return new Findings(probe.faults, probe.ranks, probe.distinctCounts);
  }

  /** Whether equality decides where its keys are, and no order does. */
  static boolean isHashed(Object collection) {
    return switch (collection) {
      case SortedSet<?> _, SortedMap<?, ?> _, List<?> _, Queue<?> _ -> false;
      case Set<?> _, Map<?, ?> _ -> true;
      // Any other collection that defines its own equality is a multiset.
      default -> !HAS_DEFAULT_EQUALS.get(collection.getClass());
    };
  }

  /** What holds the keys and the comparator, and as little else as we can tell apart. */
  static Object comparedPartsOf(Object collection) {
    return switch (collection) {
      case HashMap<?, ?> map -> OwnKeys.of(map).keys();
      case TreeMap<?, ?> map -> new Object[] {OwnKeys.of(map).keys(), OwnKeys.orderOf(map)};
      default -> collection;
    };
  }

  private static boolean isOwn(Object value) {
    return StoredClasses.isOwn(value.getClass())
        && StoredClasses.standInBeneath(value.getClass()) == null;
  }

  private void checkFinds(OwnKeys own) {
    require(Fault.KEY_LOST, 0, own.keys().size(), own::isFound);
  }

  private void checkTree(TreeMap<?, ?> map) {
    OwnKeys own = OwnKeys.of(map);
    checkSorted(own.keys(), OwnKeys.orderOf(map));
    checkFinds(own);
  }

  private void checkSorted(List<?> keys, Comparator<?> order) {
    require(Fault.OUT_OF_ORDER, 1, keys.size(), i -> compare(order, keys, i - 1, i) <= 0);
  }

  private void checkHeap(List<?> heap, Comparator<?> order) {
    require(Fault.OUT_OF_ORDER, 1, heap.size(), i -> compare(order, heap, (i - 1) / 2, i) <= 0);
  }

  /** Asks through the JDK's interfaces, since that is all we know of such a class. */
  private void checkOwn(Object collection) {
    if (collection instanceof Map<?, ?> map) {
      List<Object> keys = elementsOf(map::keySet);
      require(Fault.KEY_LOST, 0, keys.size(), i -> map.containsKey(keys.get(i)));
      checkKeys(collection, keys);
      // A map that can be inverted says so by the type of its values.
      if (attempt(() -> map.values() instanceof Set)) {
        checkDistinct(elementsOf(map::values));
      }
    } else if (collection instanceof Set<?> set) {
      List<Object> keys = elementsOf(() -> set);
      require(Fault.KEY_LOST, 0, keys.size(), i -> set.contains(keys.get(i)));
      checkKeys(collection, keys);
    } else if (!comparatorsIn(collection, List.of()).isEmpty()) {
      List<Object> elements = elementsOf(() -> (Collection<?>) collection);
      comparatorsIn(collection, elements).forEach(order -> addRanks(elements, order));
    } else if (isHashed(collection)) {
      List<Object> elements = elementsOf(() -> (Collection<?>) collection);
      attempt(() -> distinctCounts.add(new HashSet<>(elements).size()));
    }
  }

  private void checkKeys(Object collection, List<Object> keys) {
    if (isHashed(collection)) {
      checkDistinct(keys);
      return;
    }
    List<Comparator<?>> order = new ArrayList<>();
    if (attempt(
        () ->
            order.add(
                collection instanceof SortedSet<?> set
                    ? set.comparator()
                    : ((SortedMap<?, ?>) collection).comparator()))) {
      checkRising(keys, order.getFirst());
    }
  }

  private void checkRising(List<?> keys, Comparator<?> order) {
    checkSorted(keys, order);
    require(Fault.KEY_LOST, 1, keys.size(), i -> compare(order, keys, i - 1, i) != 0);
  }

  private void checkDistinct(List<Object> keys) {
    List<Set<Object>> seen = new ArrayList<>();
    if (attempt(() -> seen.add(new HashSet<>()))) {
      require(Fault.KEY_LOST, 0, keys.size(), i -> seen.getFirst().add(keys.get(i)));
    }
  }

  /** The comparators that belong to the collection itself, and to nothing that it holds. */
  private List<Comparator<?>> comparatorsIn(Object collection, List<Object> elements) {
    Set<Object> held = Collections.newSetFromMap(new IdentityHashMap<>());
    held.addAll(elements);
    return ObjectGraph.from(
            sandbox.codecs(),
            collection,
            part -> isOwn(part) && !(part instanceof Comparator) && !held.contains(part))
        .stream()
        .filter(part -> part instanceof Comparator && !held.contains(part))
        .<Comparator<?>>map(part -> (Comparator<?>) part)
        .toList();
  }

  private void addRanks(List<Object> elements, Comparator<?> order) {
    List<Integer> places = new ArrayList<>(IntStream.range(0, elements.size()).boxed().toList());
    attempt(
        () -> {
          places.sort((first, second) -> compare(order, elements, first, second));
          return ranks.addAll(places);
        });
  }

  private List<Object> elementsOf(Supplier<Collection<?>> collection) {
    List<Object> elements = new ArrayList<>();
    attempt(
        () -> {
          for (Iterator<?> each = collection.get().iterator();
              elements.size() < maxKeys && each.hasNext(); ) {
            elements.add(each.next());
          }
          return true;
        });
    return elements;
  }

  @SuppressWarnings("unchecked") // A key that does not fit throws, as it would in a request.
  static int compare(Comparator<?> order, List<?> keys, int first, int second) {
    return order == null
        ? ((Comparable<Object>) keys.get(first)).compareTo(keys.get(second))
        : ((Comparator<Object>) order).compare(keys.get(first), keys.get(second));
  }

  /** Notes the fault if the test is false for any index. Each has the limits of one request. */
  private void require(Fault fault, int from, int to, IntPredicate test) {
    for (int i = from; i < to && !faults.contains(fault) && !faults.contains(Fault.FAILS); i++) {
      int index = i;
      if (!attempt(() -> test.test(index)) && !faults.contains(Fault.FAILS)) {
        faults.add(fault);
      }
    }
  }

  /** False if the test is, or if it fails. */
  private boolean attempt(BooleanSupplier test) {
    Optional<Boolean> result = sandbox.attempt(test);
    if (result.isEmpty()) {
      faults.add(Fault.FAILS);
    }
    return result.orElse(false);
  }
}
