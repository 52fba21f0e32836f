package baton.engine.cluster.serving;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import baton.engine.cluster.serving.SchedulerControl.MemoryBudget;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * The one environment in which a generation runs its calls. If two JDKs shared the calls since a
 * snapshot, neither might be able to replay them.
 *
 * @param environment empty if a member does not say what its own is. All then run calls
 * @param foreignWorkers the members that have another
 */
record EnvironmentChoice(String environment, List<Integer> foreignWorkers) {
  /**
   * @param logged that of the last batch which is in no snapshot, or empty. It stays for as long as
   *     any member has it
   */
  static EnvironmentChoice among(SortedMap<Integer, MemoryBudget> members, String logged) {
    Map<String, Long> counts =
        members.values().stream().collect(groupingBy(MemoryBudget::environment, counting()));
    if (counts.containsKey("")) {
      return new EnvironmentChoice("", List.of());
    }
    String chosen = counts.containsKey(logged) ? logged : commonest(members.values(), counts);
    return new EnvironmentChoice(
        chosen,
        members.keySet().stream()
            .filter(worker -> !members.get(worker).environment().equals(chosen))
            .toList());
  }

  /** A call that only the largest workers can hold must not abort, so one of those has it. */
  private static String commonest(Collection<MemoryBudget> members, Map<String, Long> counts) {
    long largestBytes = members.stream().mapToLong(MemoryBudget::bytes).max().orElseThrow();
    return members.stream()
        .filter(member -> !member.isClearlyBelow(largestBytes))
        .map(MemoryBudget::environment)
        .max(Comparator.comparing(counts::get))
        .orElseThrow();
  }
}
