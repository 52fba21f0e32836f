package baton.engine.cluster.membership;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The pairs of workers of which one has reported that it cannot reach the other. It is not known
 * which is at fault, but the next generation must leave out one of each pair.
 */
final class Accusations {
  private record Accusation(int accuser, int accused) {}

  private final Set<Accusation> all = new LinkedHashSet<>();

  /** A worker may accuse itself. */
  void add(int accuser, int accused) {
    all.add(new Accusation(accuser, accused));
  }

  /**
   * Chooses whom to leave out, by a greedy vertex cover: it takes the worker in the most pairs
   * until none is left, but never {@code spared}. Being accused weighs a little more than accusing.
   * So a dead worker goes rather than its accuser, and one that hears nobody goes rather than all
   * whom it accuses.
   */
  Set<Integer> culprits(int spared) {
    List<Accusation> open = new ArrayList<>(all);
    open.remove(new Accusation(spared, spared));
    Set<Integer> culprits = new TreeSet<>();
    while (!open.isEmpty()) {
      Map<Integer, Integer> weights = new TreeMap<>();
      for (Accusation accusation : open) {
        weights.merge(accusation.accuser(), 2, Integer::sum);
        weights.merge(accusation.accused(), 3, Integer::sum);
      }
      weights.remove(spared);
      int culprit = Collections.max(weights.entrySet(), Map.Entry.comparingByValue()).getKey();
      culprits.add(culprit);
      open.removeIf(
          accusation -> accusation.accuser() == culprit || accusation.accused() == culprit);
    }
    return culprits;
  }
}
