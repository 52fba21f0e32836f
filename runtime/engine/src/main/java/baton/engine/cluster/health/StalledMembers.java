package baton.engine.cluster.health;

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

  private StalledMembers() {}

  /**
   * Those that are half-way to the limit go together with the first to reach it. They may be all
   * the members.
   */
  static List<Integer> among(List<HealthReport> all, int memberCount, IntPredicate hasOnlyCopy) {
    List<Integer> stalled = halfWay(all);
    boolean isCostly =
        2 * stalled.size() > memberCount || stalled.stream().anyMatch(hasOnlyCopy::test);
    int limitPercent = isCostly ? COSTLY_LIMIT_PERCENT : LIMIT_PERCENT;
    return all.stream().anyMatch(each -> each.stalledPercent() >= limitPercent)
        ? stalled
        : List.of();
  }

  static List<Integer> halfWay(List<HealthReport> all) {
    return all.stream()
        .filter(each -> 2 * each.stalledPercent() >= LIMIT_PERCENT)
        .map(HealthReport::worker)
        .toList();
  }
}
