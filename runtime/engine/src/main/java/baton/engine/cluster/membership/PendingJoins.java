package baton.engine.cluster.membership;

import baton.engine.cluster.layout.JoinCandidate;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.support.WorkerClock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The workers that are asking this leader to let them join. One that drops out while it warms up
 * ends the plan for all of them, so from then on it waits behind those that have done so less
 * often.
 */
final class PendingJoins {
  private record PendingJoin(JoinCandidate candidate, long heardAt) {
    ClusterMember member() {
      return candidate.member();
    }
  }

  private final WorkerClock clock;
  private final Map<String, PendingJoin> joinsByName = new TreeMap<>();
  private final Map<String, Integer> dropoutsByName = new HashMap<>();

  PendingJoins(WorkerClock clock) {
    this.clock = clock;
  }

  /**
   * A name stays with the first address that asks under it, since two live processes would replace
   * each other for ever. A new process at a known address has taken the place of the old one.
   */
  void add(JoinCandidate candidate) {
    ClusterMember member = candidate.member();
    dropIf(
        join -> join.member().address().equals(member.address()) && !join.member().equals(member));
    PendingJoin known = joinsByName.get(member.name());
    if (known == null || known.member().equals(member)) {
      joinsByName.put(member.name(), new PendingJoin(candidate, clock.now()));
    }
  }

  void drop(ClusterMember member) {
    dropIf(join -> join.member().equals(member));
  }

  void dropSilent(long timeoutMillis) {
    dropIf(join -> clock.now() - join.heardAt() > timeoutMillis);
  }

  boolean isEmpty() {
    return joinsByName.isEmpty();
  }

  List<JoinCandidate> all() {
    return joinsByName.values().stream().map(PendingJoin::candidate).toList();
  }

  /** Those whose turn it is. */
  List<JoinCandidate> next() {
    int fewest = all().stream().mapToInt(this::dropoutsOf).min().orElse(0);
    return all().stream().filter(each -> dropoutsOf(each) == fewest).toList();
  }

  private int dropoutsOf(JoinCandidate candidate) {
    return dropoutsByName.getOrDefault(candidate.member().name(), 0);
  }

  private void dropIf(Predicate<PendingJoin> isGone) {
    for (PendingJoin join : joinsByName.values().stream().filter(isGone).toList()) {
      joinsByName.remove(join.member().name());
      dropoutsByName.merge(join.member().name(), 1, Integer::sum);
    }
  }
}
