package baton.engine.cluster.membership;

import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.support.WorkerClock;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Limits how often workers lose their work for being slow. If a second worker turns slow soon after
 * the first has lost it, the cause has probably moved with the work, and taking that from this one
 * too would cure nothing. Every member keeps this record, since any may lead next.
 */
public final class Dismissals {
  private static final long FIRST_REST_MILLIS = 30_000;
  private static final int MAX_DOUBLINGS = 7;

  private final WorkerClock clock;
  private final Set<String> lastNames = new HashSet<>();

  /** By name, the processes that have been in no roster since they lost their work. */
  private final Map<String, ClusterMember> away = new HashMap<>();

  private long lastAt;
  private int doublings;

  Dismissals(WorkerClock clock) {
    this.clock = clock;
  }

  /** One that has returned and is slow again may always go. */
  public boolean allows(ClusterMember member) {
    return lastNames.isEmpty()
        || lastNames.contains(member.name())
        || clock.now() - lastAt >= restMillis();
  }

  /** It is still slow without any work, so the cause has not moved. */
  public void stayedSlow(ClusterMember member) {
    lastNames.remove(member.name());
  }

  boolean isAway(ClusterMember member) {
    return member.equals(away.get(member.name()));
  }

  void entered(List<ClusterMember> members) {
    members.forEach(member -> away.remove(member.name()));
  }

  void add(List<ClusterMember> dismissed) {
    dismissed.forEach(member -> away.put(member.name(), member));
    List<String> names = dismissed.stream().map(ClusterMember::name).toList();
    if (lastNames.isEmpty() || clock.now() - lastAt >= 2 * restMillis()) {
      doublings = 0;
    } else if (!lastNames.containsAll(names)) {
      doublings = Math.min(MAX_DOUBLINGS, doublings + 1);
    }
    lastNames.clear();
    lastNames.addAll(names);
    lastAt = clock.now();
  }

  private long restMillis() {
    return FIRST_REST_MILLIS << doublings;
  }
}
