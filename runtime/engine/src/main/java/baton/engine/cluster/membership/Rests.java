package baton.engine.cluster.membership;

import baton.engine.cluster.control.Roster;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.support.WorkerClock;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Follows who rests from one generation to the next, and says how long this worker must. A worker
 * may be slow only under load, so each repeat is longer, as after a dismissal. It keeps that record
 * itself, since its leader may change.
 */
public final class Rests {
  private final ClusterMember self;
  private final WorkerClock clock;
  private final Dismissals dismissals;
  private final BooleanSupplier isClusterBusy;
  private List<ClusterMember> resting = List.of();
  private int recentCount;
  private long beganAt;
  private long endedAt;

  Rests(
      ClusterMember self, WorkerClock clock, Dismissals dismissals, BooleanSupplier isClusterBusy) {
    this.isClusterBusy = isClusterBusy;
    this.self = self;
    this.clock = clock;
    this.dismissals = dismissals;
  }

  /** Call it for each generation that this worker enters. Says so if its rest begins or ends. */
  public Optional<LifecycleEvent> entered(Roster roster) {
    List<ClusterMember> before = resting;
    resting = roster.restingMembers();
    List<ClusterMember> newlyResting =
        resting.stream().filter(each -> !before.contains(each)).toList();
    if (!newlyResting.isEmpty()) {
      dismissals.add(newlyResting);
    }
    dismissals.entered(roster.members());
    if (newlyResting.contains(self)) {
      boolean isForgiven = clock.now() - endedAt >= MembershipState.SLOWNESS_FORGIVEN_AFTER_MILLIS;
      recentCount = isForgiven ? 1 : recentCount + 1;
      beganAt = clock.now();
      return Optional.of(LifecycleEvent.BEGAN_REST);
    } else if (before.contains(self) && !resting.contains(self)) {
      endedAt = clock.now();
      return Optional.of(LifecycleEvent.ENDED_REST);
    }
    return Optional.empty();
  }

  /**
   * Whether this worker's last rest has lasted as long as it must. One that has seemed well before,
   * and was not, takes the longest rest rather than try again in a busy cluster.
   */
  public boolean hasRestedEnough() {
    boolean isRisky = recentCount > 1 && isClusterBusy.getAsBoolean();
    return clock.now() - beganAt
        >= (isRisky
            ? MembershipState.MAX_SLOW_PENALTY_MILLIS
            : MembershipState.slowPenaltyMillis(Math.max(1, recentCount)));
  }
}
