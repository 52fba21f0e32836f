package baton.review.upgrade;

import static baton.review.upgrade.GenericTypes.nameOf;

import baton.review.upgrade.OrderProbe.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Tries whether the same values in one entity are equal under the next version as before. A table
 * of the application's does not show that it is one, so any two values count, wherever they lie.
 */
final class EqualityProbe {
  /** Values with one hash code are compared in pairs, so their number is bounded. */
  private static final int MAX_COLLISIONS = 2_000;

  private EqualityProbe() {}

  /** The highest class that gives that one an {@code equals}. Its subclasses are tried together. */
  static Class<?> familyOf(Class<?> type) {
    return type.getSuperclass() instanceof Class<?> parent
            && !parent.getModule().isNamed()
            && !CollectionProbe.HAS_DEFAULT_EQUALS.get(parent)
        ? familyOf(parent)
        : type;
  }

  /** What a deploy gives to {@code --drop} to change the equality of that class regardless. */
  static String consentFor(Class<?> type) {
    return nameOf(familyOf(type)).replace('$', '.') + CodeGraph.EQUALITY;
  }

  /** The obstacle, as a sentence. The names are those of {@link SearchPlan#escapedOrders}. */
  static Optional<String> obstacleIn(String entity, Values old, Values next, Set<String> names) {
    Map<Class<?>, List<String>> families = new LinkedHashMap<>();
    for (String place : next.byPlace().keySet()) {
      if (old.byPlace().get(place) instanceof Object value
          && names.contains(familyOf(value.getClass()).getName() + CodeGraph.EQUALITY)) {
        families.computeIfAbsent(familyOf(value.getClass()), _ -> new ArrayList<>()).add(place);
      }
    }
    for (Map.Entry<Class<?>, List<String>> family : families.entrySet()) {
      List<String> places = family.getValue();
      Optional<List<String>> now = firstEquals(next, places);
      if (places.size() > 1 && (now.isEmpty() || !now.equals(firstEquals(old, places)))) {
        return Optional.of(
            "The new code has changed which values of %s in %s are equal%s. They may be the keys of a table of your own. Leave the old code as it was, and add a new class. If nothing stored depends on that, deploy with --drop %s."
                .formatted(
                    nameOf(family.getKey()),
                    entity,
                    now.isEmpty() ? ", or may have, since they cannot be tried" : "",
                    consentFor(family.getKey())));
      }
    }
    return Optional.empty();
  }

  /** For each place, the first that holds an equal value. Empty if that cannot be found out. */
  private static Optional<List<String>> firstEquals(Values values, List<String> places) {
    Map<Integer, List<String>> byHash = new HashMap<>();
    List<String> firsts = new ArrayList<>();
    for (String place : places) {
      if (!values.sandbox().attempt(() -> addFirst(values, place, byHash, firsts)).orElse(false)) {
        return Optional.empty();
      }
    }
    return Optional.of(firsts);
  }

  private static boolean addFirst(
      Values values, String place, Map<Integer, List<String>> byHash, List<String> firsts) {
    Object value = values.byPlace().get(place);
    int hash = GraphChanges.HAS_DEFAULT_HASH.get(value.getClass()) ? 0 : value.hashCode();
    List<String> candidates = byHash.computeIfAbsent(hash, _ -> new ArrayList<>());
    for (String candidate : candidates) {
      if (value.equals(values.byPlace().get(candidate))) {
        return firsts.add(candidate);
      }
    }
    candidates.add(place);
    firsts.add(place);
    return candidates.size() <= MAX_COLLISIONS;
  }
}
