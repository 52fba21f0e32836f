package baton.engine.cluster.membership;

import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.support.WorkerClock;
import java.util.HashMap;
import java.util.Map;

/**
 * The processes that a leader keeps out for a while, because they held the cluster up by a fault
 * which they cannot see themselves. Each further ban is twice as long, and a restart ends it.
 */
public final class JoinBans {
  private static final int MAX_DOUBLINGS = 5;
  private static final long FORGIVEN_AFTER_MILLIS = 300_000;

  private record Ban(int doublings, long endsAt) {}

  private final WorkerClock clock;
  private final Map<ClusterMember, Ban> latest = new HashMap<>();

  public JoinBans(WorkerClock clock) {
    this.clock = clock;
  }

  void add(ClusterMember member, long firstMillis) {
    latest.values().removeIf(ban -> clock.now() - ban.endsAt() >= FORGIVEN_AFTER_MILLIS);
    int doublings =
        latest.get(member) instanceof Ban last ? Math.min(last.doublings() + 1, MAX_DOUBLINGS) : 0;
    latest.put(member, new Ban(doublings, clock.now() + (firstMillis << doublings)));
  }

  boolean isBanned(ClusterMember member) {
    return latest.get(member) instanceof Ban ban && clock.now() < ban.endsAt();
  }
}
