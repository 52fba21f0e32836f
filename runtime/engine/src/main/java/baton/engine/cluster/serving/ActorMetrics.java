package baton.engine.cluster.serving;

import baton.engine.batch.HotKey;
import baton.engine.cluster.scheduling.SchedulerMetrics;
import baton.engine.scheduler.host.Contention;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Joins what one worker's actors have measured. */
final class ActorMetrics {
  private ActorMetrics() {}

  /**
   * @param counters the sums of the actors' counters
   * @param hosts a report from each of its hosts, several of which may have copies of one object
   */
  static SchedulerMetrics of(Map<String, Long> counters, List<Contention.Report> hosts) {
    Map<String, Integer> uses = new TreeMap<>();
    Map<String, Long> deferrals = new HashMap<>();
    long mostAttempts = 0;
    long longestNanos = 0;
    for (Contention.Report host : hosts) {
      host.hottestKeys()
          .forEach(key -> uses.merge(key.name(), key.transactionCount(), Integer::sum));
      host.deferralsByWorkflow().forEach((name, count) -> deferrals.merge(name, count, Long::sum));
      mostAttempts = Math.max(mostAttempts, host.mostAttempts());
      longestNanos = Math.max(longestNanos, host.longestDeferralNanos());
    }
    return new SchedulerMetrics(
        counters,
        Map.of(
            "continuations_in_flight",
            Math.max(
                0, counters.getOrDefault("departures", 0L) - counters.getOrDefault("arrivals", 0L)),
            "most_attempts",
            mostAttempts,
            "longest_deferral_millis",
            longestNanos / 1_000_000),
        uses.entrySet().stream()
            .map(each -> new HotKey(each.getKey(), each.getValue()))
            .sorted(Comparator.comparingInt(HotKey::transactionCount).reversed())
            .toList(),
        deferrals);
  }
}
