package baton.engine.cluster;

import baton.engine.cluster.batching.AdmissionQueue;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.storage.LocalSnapshotStore;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.schedule.Scheduler;
import baton.engine.schedule.metrics.SchedulerCounter;
import baton.engine.schedule.metrics.SchedulerCounters;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/**
 * Collects the counters and gauges of a worker's parts into a {@link WorkerStatus}, for the metrics
 * and the console.
 */
final class StatusBuilder {
  private static final List<String> COUNTER_NAMES =
      Stream.of(SchedulerCounter.values())
          .map(counter -> counter.name().toLowerCase(Locale.ROOT))
          .toList();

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
    addSchedulerCounters(generation, telemetry::count);
    addDeferrals(generation, earlierDeferrals);
    telemetry.count("recoveries", 1);
  }

  WorkerStatus status(WorkerStatus.Phase phase, int room, Optional<Generation> current) {
    Map<String, Long> counters = telemetry.counters();
    Map<String, Long> gauges = new TreeMap<>();
    gauges.put("queued_submissions", (long) admission.queuedCount());
    gauges.put("unanswered_submissions", (long) admission.heldCount());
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
          Map.copyOf(earlierDeferrals),
          List.of());
    }
    Generation generation = current.get();
    Roster roster = generation.roster();
    addSchedulerCounters(generation, (name, amount) -> counters.merge(name, amount, Long::sum));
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
        room,
        roster.generation(),
        members,
        partitionCounts,
        roster.code().hash(),
        counters,
        gauges,
        countersOf(generation).map(SchedulerCounters::hottestKeys).orElse(List.of()),
        addDeferrals(generation, new HashMap<>(earlierDeferrals)),
        generation.memberRole().quarantine().requests());
  }

  private void addGauges(Generation generation, Map<String, Long> gauges) {
    Snapshot snapshot = generation.memberRole().latestSnapshot();
    boolean holdsAll =
        generation.memberRole().batchQueue().settledPosition() <= snapshot.position();
    long ageMillis =
        holdsAll || snapshot.number() == 0 ? 0 : clock.wallMillis() - snapshot.timeMillis();
    gauges.put(
        "position",
        Math.max(snapshot.position(), generation.memberRole().batchQueue().settledPosition()));
    gauges.put(
        "quarantined_requests", (long) generation.memberRole().quarantine().requests().size());
    gauges.put(
        WorkerStatus.LOG_TIME,
        Math.max(snapshot.timeMillis(), generation.memberRole().batchQueue().settledTimeMillis()));
    gauges.put("snapshot_number", snapshot.number());
    gauges.put("snapshot_position", snapshot.position());
    gauges.put("snapshot_age_millis", Math.max(0, ageMillis));
    gauges.put("base_bytes", snapshot.base().bytes());
    gauges.put("delta_bytes_since_base", snapshot.bytesSinceBase());
    gauges.put(
        "standby_snapshots_behind",
        snapshot.number() - localStore.lowestWatermark(generation.assignment().standby()));
    SchedulerCounters counters = countersOf(generation).orElseGet(SchedulerCounters::new);
    gauges.put("continuations_in_flight", counters.continuationsInFlight());
    gauges.put("most_attempts", (long) counters.mostAttempts());
    gauges.put("longest_deferral_millis", counters.longestDeferralNanos() / 1_000_000);
  }

  private static Map<String, Long> addDeferrals(Generation generation, Map<String, Long> totals) {
    countersOf(generation)
        .ifPresent(
            counters ->
                counters
                    .deferralsByWorkflow()
                    .forEach((name, count) -> totals.merge(name, count, Long::sum)));
    return totals;
  }

  private static void addSchedulerCounters(Generation generation, ObjLongConsumer<String> totals) {
    countersOf(generation)
        .ifPresent(
            counters -> {
              for (SchedulerCounter counter : SchedulerCounter.values()) {
                totals.accept(COUNTER_NAMES.get(counter.ordinal()), counters.get(counter));
              }
            });
  }

  private static Optional<SchedulerCounters> countersOf(Generation generation) {
    return generation.memberRole().scheduler().map(Scheduler::counters);
  }
}
