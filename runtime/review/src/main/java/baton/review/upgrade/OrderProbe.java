package baton.review.upgrade;

import static baton.review.upgrade.GenericTypes.nameOf;
import static baton.review.upgrade.OrderTrials.FAILS;
import static baton.review.upgrade.OrderTrials.TOO_MANY;
import static baton.review.upgrade.OrderTrials.consentFor;
import static baton.review.upgrade.OrderTrials.familyOf;

import baton.abi.run.Sandbox;
import baton.review.upgrade.CodeGraph.Ref;
import baton.review.upgrade.SharedComparators.Problem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Tries whether the values in one entity compare under the next version as they did, by their
 * natural order and by each comparator that the entity holds. A list or a tree that is kept sorted
 * from outside does not show that it is, so any two values count, wherever they lie. Their natural
 * order, and each comparator that has changed, is also tried on the values of other entities.
 */
final class OrderProbe {
  /** Stands for the place of a comparator where there is none. */
  private static final String NATURAL = "";

  /** One version's code, and the values that it has decoded, by their places in the stored form. */
  record Values(Sandbox sandbox, Map<String, Object> byPlace) {
    private int compare(String order, String first, String second) {
      return OrderTrials.compare(
          sandbox, (Comparator<?>) byPlace.get(order), byPlace.get(first), byPlace.get(second));
    }
  }

  private final Values old;
  private final Values next;
  private final SharedOrders shared;
  private final BiPredicate<Object, Predicate<Ref>> hasChanged;

  /** The test says whether code of some kind has changed in one of the old version's objects. */
  OrderProbe(
      Values old,
      Values next,
      SharedOrders shared,
      BiPredicate<Object, Predicate<Ref>> hasChanged) {
    this.old = old;
    this.next = next;
    this.shared = shared;
    this.hasChanged = hasChanged;
  }

  /** The obstacle, as a sentence, if two values of one of the named families compare otherwise. */
  Optional<String> obstacleIn(String entity, Set<String> familyNames) {
    Map<Class<?>, List<String>> families = new LinkedHashMap<>();
    // Comparators that are made of the same classes run the same code, so one stands for all.
    Map<List<?>, String> comparators = new LinkedHashMap<>();
    for (String place : next.byPlace.keySet()) {
      Object value = old.byPlace.get(place);
      if (value instanceof Comparator) {
        List<Object> parts = ObjectGraph.from(old.sandbox.codecs(), value);
        comparators.putIfAbsent(parts.stream().map(Object::getClass).toList(), place);
      } else if (value != null && familyNames.contains(familyOf(value.getClass()).getName())) {
        families.computeIfAbsent(familyOf(value.getClass()), _ -> new ArrayList<>()).add(place);
      }
    }
    for (Map.Entry<Class<?>, List<String>> family : families.entrySet()) {
      for (String order :
          Stream.concat(Stream.of(NATURAL), comparators.values().stream()).toList()) {
        if (problemWith(order, family.getValue()) instanceof String problem) {
          return Optional.of(sentenceOf(new Problem(family.getKey(), problem), entity));
        }
      }
    }
    return problemOfComparators(families).map(problem -> sentenceOf(problem, entity));
  }

  private static String sentenceOf(Problem problem, String entity) {
    return "The new code has changed how it compares the values of %s in %s: %s. They may have been kept in the old order, as for a binary search, a tree or a library's ranges. Leave the old code as it was, and add a new class. If nothing stored depends on that order, deploy with --drop %s."
        .formatted(nameOf(problem.family()), entity, problem.text(), consentFor(problem.family()));
  }

  private Optional<Problem> problemOfComparators(Map<Class<?>, List<String>> families) {
    List<Problem> problems = new ArrayList<>();
    next.byPlace.forEach(
        (place, value) -> {
          if (value instanceof Comparator<?> now
              && old.byPlace.get(place) instanceof Comparator<?> was
              && hasChanged.test(was, Ref::maySort)) {
            shared.comparators.addComparator(was, now).ifPresent(problems::add);
          }
        });
    families.forEach(
        (family, places) -> {
          for (String place : places) {
            shared
                .comparators
                .addValue(family, old.byPlace.get(place), next.byPlace.get(place))
                .ifPresent(problems::add);
          }
        });
    return problems.stream().findFirst();
  }

  /** The end of a sentence, or null. */
  private String problemWith(String order, List<String> places) {
    Object[] compared =
        Stream.concat(Stream.of(order), places.stream()).map(old.byPlace::get).toArray();
    if ((order.equals(NATURAL) ? !(compared[1] instanceof Comparable) : places.size() < 2)
        || !hasChanged.test(compared, Ref::maySort)) {
      return null;
    }
    try {
      List<String> sorted = places.stream().sorted((a, b) -> old.compare(order, a, b)).toList();
      for (int i = 1; i < sorted.size(); i++) {
        String first = sorted.get(i - 1);
        String second = sorted.get(i);
        if (old.compare(order, first, second) != next.compare(order, first, second)) {
          return "two of them are no longer in the same order";
        }
      }
      return order.equals(NATURAL) && hasChanged.test(compared, Ref::isNaturalOrder)
          ? problemAmongEntities(sorted)
          : null;
    } catch (IllegalArgumentException failed) {
      return FAILS;
    }
  }

  private String problemAmongEntities(List<String> places) {
    for (String place : places) {
      if (shared.isFull()) {
        return TOO_MANY;
      } else if (!shared.admits(old.byPlace.get(place), next.byPlace.get(place))) {
        return "one of them and one of another entity are no longer in the same order";
      }
    }
    return null;
  }
}
