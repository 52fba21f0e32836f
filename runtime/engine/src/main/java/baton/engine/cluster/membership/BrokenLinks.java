package baton.engine.cluster.membership;

import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.support.WorkerClock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A leader's memory of the links that have lately lost a message for good, and so ended a
 * generation. One loss is nobody's fault, but a path that loses every large message would end each
 * generation in turn.
 */
final class BrokenLinks {
  private static final long MEMORY_MILLIS = 60_000;

  private record Break(Set<ClusterMember> ends, long generation) {}

  private final WorkerClock clock;
  private final Map<Break, Long> brokenAt = new HashMap<>();

  BrokenLinks(WorkerClock clock) {
    this.clock = clock;
  }

  /**
   * Notes a broken link. If either end had one in an earlier generation, returns the end that has
   * had more, or the first if they have had as many.
   */
  Optional<ClusterMember> blame(ClusterMember first, ClusterMember second, long generation) {
    brokenAt.values().removeIf(at -> clock.now() - at >= MEMORY_MILLIS);
    brokenAt.putIfAbsent(new Break(Set.copyOf(List.of(first, second)), generation), clock.now());
    List<Break> ofFirst = breaksOf(first);
    List<Break> ofSecond = breaksOf(second);
    if (areAllIn(generation, ofFirst) && areAllIn(generation, ofSecond)) {
      return Optional.empty();
    }
    return Optional.of(ofFirst.size() >= ofSecond.size() ? first : second);
  }

  private List<Break> breaksOf(ClusterMember member) {
    return brokenAt.keySet().stream().filter(each -> each.ends().contains(member)).toList();
  }

  private static boolean areAllIn(long generation, List<Break> breaks) {
    return breaks.stream().allMatch(each -> each.generation() == generation);
  }
}
