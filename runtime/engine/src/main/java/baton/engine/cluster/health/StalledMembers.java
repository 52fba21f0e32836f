package baton.engine.cluster.health;

import baton.engine.cluster.settings.MembershipSettings;
import baton.engine.cluster.support.Timeouts;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.HealthReport;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Chooses the members to remove because their disk, or their load of the code, makes no progress.
 * Restores, warm-ups, snapshots and bases would all wait for them without end. It goes by the time
 * since the last step, so a member that merely has much to do is never chosen.
 */
final class StalledMembers {
  private static final int LIMIT_PERCENT = 100;

  /** The rest are a poor replacement for most of the workers, or for the only copy of something. */
  private static final int COSTLY_LIMIT_PERCENT = 300;

  /** Under half of the limit, so that one disk which keeps stalling cannot shield another. */
  private static final int GRACE_PERCENT = 40;

  private final WorkerClock clock;
  private final int memberCount;
  private final long graceMillis;
  private final long reportsDueAt;
  private List<Integer> lastStalled = List.of();
  private long graceEndsAt;

  StalledMembers(MembershipSettings settings, WorkerClock clock, int memberCount) {
    this.clock = clock;
    this.memberCount = memberCount;
    graceMillis = GRACE_PERCENT * (long) settings.slownessMillis() / LIMIT_PERCENT;
    reportsDueAt = clock.now() + Timeouts.of(settings, memberCount).timeoutMillis();
  }

  /**
   * Those that are half-way to the limit go together with the first to reach it. They may be all
   * the members.
   *
   * <p>Trouble with shared storage looks like that of a few while the reports are out of step. So
   * nobody goes while first reports are due, or just after the storage has returned for one.
   */
  List<Integer> among(List<HealthReport> all, IntPredicate hasOnlyCopy) {
    List<Integer> stalled = halfWay(all);
    if (areMost(lastStalled) && stalled.size() < lastStalled.size()) {
      graceEndsAt = clock.now() + graceMillis;
    }
    lastStalled = stalled;
    if (clock.now() < graceEndsAt || (all.size() < memberCount && clock.now() < reportsDueAt)) {
      return List.of();
    }
    boolean isCostly = areMost(stalled) || stalled.stream().anyMatch(hasOnlyCopy::test);
    int limitPercent = isCostly ? COSTLY_LIMIT_PERCENT : LIMIT_PERCENT;
    return all.stream().anyMatch(each -> each.stalledPercent() >= limitPercent)
        ? stalled
        : List.of();
  }

  private boolean areMost(List<Integer> workers) {
    return 2 * workers.size() > memberCount;
  }

  static List<Integer> halfWay(List<HealthReport> all) {
    return all.stream()
        .filter(each -> 2 * each.stalledPercent() >= LIMIT_PERCENT)
        .map(HealthReport::worker)
        .toList();
  }
}
