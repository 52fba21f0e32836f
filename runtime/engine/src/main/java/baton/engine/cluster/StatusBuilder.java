package baton.engine.cluster;

import baton.engine.cluster.admission.AdmissionQueue;
import baton.engine.cluster.control.Layers;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.scheduling.SchedulerMetrics;
import baton.engine.cluster.scheduling.SchedulerProgress;
import baton.engine.cluster.storage.LocalSnapshotStore;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Collects the counters and gauges of a worker's parts into a {@link WorkerStatus}, for the metrics
 * and the console.
 */
final class StatusBuilder {
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final AdmissionQueue admission;
  private final LocalSnapshotStore localStore;
  private final Map<String, Long> earlierDeferrals = new HashMap<>();

  // A status is made at every tick, and these take time in proportion to the cluster.
  private long listedGeneration = -1;
  private List<ClusterMember> members;
  private List<Integer> partitionCounts;

  StatusBuilder(
      WorkerClock clock,
      Telemetry telemetry,
      AdmissionQueue admission,
      LocalSnapshotStore localStore) {
    this.clock = clock;
    this.telemetry = telemetry;
    this.admission = admission;
    this.localStore = localStore;
  }

  /** Each generation has its own scheduler, and the totals must outlive it. */
  void ended(Generation generation) {
    SchedulerMetrics metrics = generation.scheduler().metrics();
    metrics.counters().forEach(telemetry::count);
    addAll(metrics.deferralsByWorkflow(), earlierDeferrals);
    telemetry.count("recoveries", 1);
  }

  WorkerStatus status(
      WorkerStatus.Phase phase, int room, int expectedWorkers, Optional<Generation> current) {
    Map<String, Long> counters = telemetry.counters();
    Map<String, Long> gauges = new TreeMap<>();
    gauges.put("expected_workers", (long) expectedWorkers);
    gauges.put("queued_submissions", (long) admission.queuedCount());
    gauges.put("unanswered_submissions", (long) admission.heldCount());
    gauges.put("disk_stalled_millis", localStore.stalledMillis());
    gauges.put("recent_pauses_millis", clock.recentPausesMillis());
    if (current.isEmpty()) {
      return new WorkerStatus(
          phase,
          room,
          -1,
          List.of(),
          List.of(),
          "",
          counters,
          gauges,
          List.of(),
          List.of(),
          Map.copyOf(earlierDeferrals),
          List.of());
    }
    Generation generation = current.get();
    Roster roster = generation.roster();
    SchedulerMetrics metrics = generation.scheduler().metrics();
    addAll(metrics.counters(), counters);
    gauges.putAll(metrics.gauges());
    addGauges(generation, gauges);
    if (roster.generation() != listedGeneration) {
      listedGeneration = roster.generation();
      members = roster.members();
      partitionCounts =
          roster.assignments().stream()
              .map(assignment -> assignment.owned().cardinality())
              .toList();
    }
    return new WorkerStatus(
        phase,
        generation.turnsClientsAway() ? 0 : room,
        roster.generation(),
        members,
        partitionCounts,
        roster.code().hash(),
        counters,
        gauges,
        metrics.hottestKeys(),
        generation.memberRole().effectBacklogs(),
        addAll(metrics.deferralsByWorkflow(), new HashMap<>(earlierDeferrals)),
        generation.memberRole().quarantine().requests());
  }

  private void addGauges(Generation generation, Map<String, Long> gauges) {
    Snapshot snapshot = generation.memberRole().latestSnapshot();
    SchedulerProgress progress = generation.scheduler().progress();
    boolean holdsAll = progress.ranPosition() <= snapshot.position();
    long ageMillis =
        holdsAll || snapshot.number() == 0 ? 0 : clock.wallMillis() - snapshot.timeMillis();
    gauges.put("position", Math.max(snapshot.position(), progress.ranPosition()));
    gauges.put(
        "quarantined_requests", (long) generation.memberRole().quarantine().requests().size());
    gauges.put(WorkerStatus.LOG_TIME, Math.max(snapshot.timeMillis(), progress.ranTimeMillis()));
    gauges.put("cluster_version", (long) generation.roster().version());
    gauges.put("restoring", generation.memberRole().isRestoring() ? 1L : 0L);
    gauges.put(WorkerStatus.RESTING, generation.assignment().isResting() ? 1L : 0L);
    gauges.put("snapshot_number", snapshot.number());
    gauges.put("snapshot_position", snapshot.position());
    gauges.put("snapshot_age_millis", Math.max(0, ageMillis));
    gauges.put("base_bytes", snapshot.base().totalBytes());
    gauges.put("base_layers", (long) snapshot.base().layers().map(Layers::count).orElse(0));
    gauges.put("delta_bytes_since_base", snapshot.unmergedBytes());
    gauges.put(
        "standby_snapshots_behind",
        snapshot.number() - localStore.lowestWatermark(generation.assignment().standby()));
  }

  private static Map<String, Long> addAll(Map<String, Long> amounts, Map<String, Long> totals) {
    amounts.forEach((name, amount) -> totals.merge(name, amount, Long::sum));
    return totals;
  }
}
