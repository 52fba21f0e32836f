package baton.engine.cluster.membership;

import baton.engine.cluster.code.SwitchApproval;
import baton.engine.cluster.control.AgreedSettings;
import baton.engine.cluster.control.ControlEntry;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlLogWriter;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.PartitionAssignment;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.SpoolTakeover;
import baton.engine.cluster.layout.PlacementPlanner;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Provider;
import baton.engine.cluster.settings.MembershipSettings;
import baton.engine.cluster.storage.LocalSnapshotStore;
import baton.engine.cluster.storage.StreamEndsCheck;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.Timeouts;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.cluster.wire.PeerSender;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The role of a worker that has won a claim, until its roster is committed. It chooses the members,
 * waiting for them to report if the cluster is starting from cold, assigns the partitions, and
 * writes the roster to the control log.
 */
public final class LeaderElect {
  private static final int ANNOUNCEMENT_COUNT = 3;

  /** All that the leader of a new generation starts from. */
  public record InitialState(
      Roster roster,
      AgreedSettings agreedSettings,
      Snapshot snapshot,
      ControlLogState logState,
      ControlLogWriter controlLog) {}

  private final ClusterMember self;
  private final MembershipSettings settings;
  private final SortedMap<String, String> proposedSettings;
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final LongSupplier secretRandom;
  private final PeerSender peerSender;
  private final Jobs jobs;
  private final Log log;
  private final LocalSnapshotStore localStore;
  private final ControlLogState logState;
  private final ControlLogWriter controlLog;
  private final SpoolTakeover spoolTakeover;
  private final Consumer<InitialState> founded;
  private final List<ClusterMember> lastMembers;
  private final Timeouts timeouts;
  private final Periodic announcements;
  private final Map<String, ClusterMember> gathered = new TreeMap<>();
  private final Set<String> arrivedNames = new HashSet<>();
  private final Map<ClusterMember, BitSet> onDisks = new HashMap<>();
  private boolean hasServed;
  private boolean hasSaidWhomItAwaits;
  private long gatheringSince;
  private boolean gathering;
  private long gatheringTimeoutMillis;
  private long lastArrivalAt;
  private long lastJoinAt;
  private DeployedCode code;
  private int version;
  private List<Provider> providers;
  private Optional<SwitchApproval> approval = Optional.empty();

  public LeaderElect(
      ClusterMember self,
      MembershipSettings settings,
      SortedMap<String, String> proposedSettings,
      WorkerClock clock,
      Telemetry telemetry,
      Supplier<Jobs> newJobs,
      Log log,
      LongSupplier secretRandom,
      PeerSender peerSender,
      LocalSnapshotStore localStore,
      WonClaim wonClaim,
      Map<String, SwitchApproval> approvalsByHash,
      Consumer<InitialState> founded) {
    this.self = self;
    this.settings = settings;
    this.proposedSettings = proposedSettings;
    this.clock = clock;
    this.telemetry = telemetry;
    this.log = log;
    this.secretRandom = secretRandom;
    this.peerSender = peerSender;
    this.localStore = localStore;
    this.founded = founded;
    jobs = newJobs.get();
    logState = wonClaim.logState();
    controlLog = new ControlLogWriter(clock, telemetry, newJobs, log, logState);
    lastMembers = logState.roster().map(Roster::members).orElse(List.of());
    timeouts = Timeouts.of(settings, lastMembers.size());
    announcements = new Periodic(clock);
    code = logState.code().orElseThrow();
    version = logState.version();
    providers = logState.roster().map(Roster::providers).orElse(List.of());
    spoolTakeover = new SpoolTakeover(clock, telemetry, newJobs.get(), log, logState);
    spoolTakeover.start(() -> begin(wonClaim, approvalsByHash));
  }

  /** The state now has all that the last leader acknowledged. */
  private void begin(WonClaim wonClaim, Map<String, SwitchApproval> approvalsByHash) {
    switch (wonClaim) {
      case WonClaim.Cold cold -> {
        hasServed = cold.hasServed();
        gather(hasServed ? timeouts.silenceMillis() : timeouts.timeoutMillis());
      }
      case WonClaim.Failover failover -> {
        onDisks.putAll(failover.onDisks());
        if (!localStore.isOpening()) {
          onDisks.put(self, localStore.recoverable());
        }
        // The survivors need nothing of most streams, so those are checked while they serve.
        recordAfter(
            () -> {},
            PlacementPlanner.afterFailover(logState.roster(), failover.survivors(), onDisks));
      }
      case WonClaim.Planned(_, Roster plan) -> {
        providers = plan.providers();
        // The version rises only with nothing to replay, so that a replay that differs can go back.
        if (logState.isAllInSnapshot()) {
          version = Math.max(version, plan.version());
        }
        // Replay must use the code that first ran, so code changes only right at a snapshot.
        // If that holds a kind which the review did not know of, the deploy is reviewed again.
        Snapshot last = logState.snapshot().orElseThrow();
        if (logState.isAllInSnapshot()
            && last.storedKinds().size() == plan.code().storedKindCount()
            && !plan.code().hash().equals(code.hash())) {
          switchCodeIfSafe(plan, last, approvalsByHash);
        } else {
          record(plan.assignments());
        }
      }
    }
  }

  /** Whoever deploys asks again if the old code stays. */
  private void switchCodeIfSafe(
      Roster plan, Snapshot last, Map<String, SwitchApproval> approvalsByHash) {
    Consumer<Boolean> proceed =
        isSafe -> {
          code = isSafe ? code.replacedBy(plan.code(), last.position()) : code;
          record(plan.assignments());
        };
    approval = Optional.ofNullable(approvalsByHash.get(plan.code().hash()));
    approval.ifPresentOrElse(
        each -> each.ask(last, timeouts, proceed), () -> proceed.accept(false));
  }

  public void told(PeerMessage.SearchReport report) {
    approval.ifPresent(each -> each.told(report));
  }

  public long generation() {
    return logState.generation();
  }

  /**
   * Whether it only waits for the disks of missing members, and nobody waits with it. A joiner
   * keeps asking, so one that has fallen silent is no company.
   */
  public boolean awaitsWitnessesAlone() {
    return gathering
        && hasSaidWhomItAwaits
        && (gathered.isEmpty() || clock.now() - lastJoinAt >= timeouts.silenceMillis());
  }

  public boolean hasFailed() {
    return controlLog.hasEnded()
        || spoolTakeover.troubleMillis() > settings.logTimeoutMillis()
        || Math.max(controlLog.troubleMillis(), jobs.troubleMillis()) > settings.logTimeoutMillis();
  }

  public void joined(PeerMessage.Join join) {
    ClusterMember member = join.candidate().member();
    if (gathering
        && member.newestVersion() >= logState.version()
        && !member.name().equals(self.name())
        && !member.equals(gathered.get(member.name()))) {
      gathered.values().removeIf(other -> other.address().equals(member.address()));
      gathered.put(member.name(), member);
      onDisks.keySet().retainAll(gathered.values());
      // Only a new name makes the others wait longer, since two processes may keep replacing each
      // other.
      if (arrivedNames.add(member.name())) {
        lastArrivalAt = clock.now();
      }
    }
    if (gathering && member.equals(gathered.get(member.name()))) {
      lastJoinAt = clock.now();
      if (!join.isDiskUnknown()) {
        onDisks.put(member, join.candidate().onDisk());
        finishGathering();
      }
    }
  }

  public void tick() {
    jobs.tick();
    controlLog.tick();
    spoolTakeover.tick();
    approval.ifPresent(SwitchApproval::tick);
    if (gathering && announcements.isDue(gatheringTimeoutMillis / ANNOUNCEMENT_COUNT)) {
      missing()
          .forEach(
              member -> peerSender.send(member, new PeerMessage.NewLeader(generation(), self)));
    }
    finishGathering();
  }

  /** Not needed once the initial state has been handed over. */
  public void abandon() {
    jobs.close();
    controlLog.close();
    spoolTakeover.close();
  }

  private void gather(long timeoutMillis) {
    gatheringTimeoutMillis = timeoutMillis;
    gathering = true;
    gatheringSince = clock.now();
    lastArrivalAt = clock.now();
  }

  private List<ClusterMember> missing() {
    return lastMembers.stream()
        .filter(
            member -> !gathered.containsKey(member.name()) && !member.name().equals(self.name()))
        .toList();
  }

  /**
   * After an outage of all workers, only their disks can tell that the log has gone back. If none
   * that is here holds any state, the missing members get time to come, or to object.
   */
  private boolean awaitsWitnesses() {
    long waitedMillis = clock.now() - gatheringSince;
    if (missing().isEmpty() || waitedMillis >= settings.coldStartMillis() || hasWitness()) {
      return false;
    }
    if (!hasSaidWhomItAwaits && waitedMillis >= gatheringTimeoutMillis) {
      hasSaidWhomItAwaits = true;
      telemetry.notice(
          LifecycleEvent.AWAITING_WORKERS,
          "%s may know of requests that the log lacks, so they have %d ms to start (coldStartMillis)"
              .formatted(
                  missing().stream().map(ClusterMember::name).toList(),
                  settings.coldStartMillis()));
    }
    return true;
  }

  /** A disk counts only if its worker was a member, since others missed the last manifests. */
  private boolean hasWitness() {
    return hasServed
        || lastMembers.stream().map(ClusterMember::name).anyMatch(this::isHereWithState);
  }

  private boolean isHereWithState(String name) {
    return name.equals(self.name())
        ? localStore.witness().hasNoteOf(logState) || !localStore.recoverable().isEmpty()
        : onDisks.get(gathered.get(name)) instanceof BitSet onDisk && !onDisk.isEmpty();
  }

  private void finishGathering() {
    if (!gathering || awaitsWitnesses()) {
      return;
    }
    boolean allHere = gathered.size() + 1 >= settings.expectedWorkers() && missing().isEmpty();
    boolean knowsDisks = onDisks.size() == gathered.size() && !localStore.isOpening();
    if ((allHere && knowsDisks) || hasWaitedEnough()) {
      gathering = false;
      List<ClusterMember> members = new ArrayList<>(List.of(self));
      // Workers on one host then share a row of the grid, whose packets need not leave it.
      gathered.values().stream()
          .sorted(Comparator.comparing(ClusterMember::address))
          .forEach(members::add);
      onDisks.put(self, localStore.recoverable());
      recordAfter(
          new StreamEndsCheck(log, logState)::runBeforeServing,
          PlacementPlanner.afterFailure(logState.roster(), members, onDisks));
    }
  }

  /**
   * After an outage of all workers, missing members also get as long as this worker's store took to
   * open. Theirs may still be opening, and to fetch what they hold takes several times as long.
   */
  private boolean hasWaitedEnough() {
    long extraMillis = hasServed || missing().isEmpty() ? 0 : localStore.openingMillis();
    return clock.now() - lastArrivalAt >= gatheringTimeoutMillis + extraMillis;
  }

  /** A worker that is missing may have stopped because the log has lost records. */
  private void recordAfter(Runnable furtherCheck, List<PartitionAssignment> assignments) {
    Runnable witnessCheck = localStore.witness().checkBeforeLeading(logState, self.name());
    jobs.insist(
        _ -> {
          witnessCheck.run();
          furtherCheck.run();
          return assignments;
        },
        this::record);
  }

  private void record(List<PartitionAssignment> assignments) {
    Roster roster = new Roster(generation(), assignments, code, version, providers);
    AgreedSettings agreedSettings = AgreedSettings.of(proposedSettings);
    Snapshot snapshot = logState.snapshot().orElseThrow();
    List<ControlEntry> entries = new ArrayList<>(List.of(roster, agreedSettings));
    entries.addAll(logState.closeGaps(secretRandom));
    spoolTakeover.recordIn(controlLog);
    controlLog.record(
        entries,
        () ->
            founded.accept(
                new InitialState(roster, agreedSettings, snapshot, logState, controlLog)));
  }
}
