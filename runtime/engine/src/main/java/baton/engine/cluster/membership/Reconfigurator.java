package baton.engine.cluster.membership;

import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.PartitionAssignment;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.layout.JoinCandidate;
import baton.engine.cluster.layout.PlacementPlanner;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.settings.MembershipSettings;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.Timeouts;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.Message;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.cluster.wire.PeerSender;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Plans, on the leader, the changes that are not failures: joins, leaves, rebalancing, the rest of
 * a slow member and its return, deploys and a rise of the cluster version. The cluster keeps
 * serving while the workers that will gain partitions or code fetch them (warm up), so the switch
 * itself takes only one snapshot and one claim.
 */
public final class Reconfigurator {
  private static final long LOAD_WINDOW_MILLIS = 500;

  /** Returns wait no longer once they would add one worker for so many. */
  private static final int MEMBERS_FOR_A_WAITING_RETURN = 8;

  private final ClusterMember self;
  private final MembershipSettings settings;
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final PeerSender peerSender;
  private final Roster roster;
  private final Set<ClusterMember> members;
  private final Set<String> namesAndAddresses = new HashSet<>();
  private final Timeouts timeouts;
  private final Periodic turn;
  private final PendingJoins pendingJoins;
  private final JoinBans bans;
  private final Predicate<ClusterMember> isReturnToABusyCluster;
  private final Set<ClusterMember> leavers = new HashSet<>();

  /** The roster's resting members, less those that are well again. */
  private final List<ClusterMember> resting;

  private final Map<ClusterMember, BitSet> onDisks = new HashMap<>();

  /**
   * What each worker must fetch. One that is warm early is still told of each new snapshot, or
   * everybody would wait at the switch while it fetched all that it had missed.
   */
  private final Map<ClusterMember, CatchUp> gains = new LinkedHashMap<>();

  private final Set<ClusterMember> cold = new HashSet<>();

  /** When each worker last answered a request to warm up for the present plan. */
  private final Map<ClusterMember, Long> answeredAt = new HashMap<>();

  private final boolean unbalanced;
  private final long startedAt;
  private long measuredAt;
  private long measuredCount;
  private boolean isBusy;
  private List<ClusterMember> lastWanted;
  private DeployedCode nextCode;
  private Roster plan;

  /** Whether the plan takes the work from slow members. No other then replaces it. */
  private boolean isShedding;

  private int planNumber;
  private long plannedAt;
  private List<Message.Gain> takenGains = List.of();

  public Reconfigurator(
      ClusterMember self,
      MembershipSettings settings,
      WorkerClock clock,
      Telemetry telemetry,
      PeerSender peerSender,
      JoinBans bans,
      Predicate<ClusterMember> isReturnToABusyCluster,
      Roster roster) {
    this.self = self;
    this.settings = settings;
    this.clock = clock;
    this.telemetry = telemetry;
    this.peerSender = peerSender;
    this.bans = bans;
    this.isReturnToABusyCluster = isReturnToABusyCluster;
    this.roster = roster;
    pendingJoins = new PendingJoins(clock);
    members = Set.copyOf(roster.members());
    roster
        .members()
        .forEach(member -> namesAndAddresses.addAll(List.of(member.name(), member.address())));
    resting = new ArrayList<>(roster.restingMembers());
    timeouts = Timeouts.of(settings, roster.size());
    turn = new Periodic(clock);
    unbalanced = PlacementPlanner.isUnbalanced(roster);
    startedAt = measuredAt = clock.now();
  }

  /**
   * A restarted member waits until its earlier process has been removed from the roster. A worker
   * that is too old for the cluster is ignored, and stops when it reads the log.
   */
  public void applied(JoinCandidate candidate) {
    ClusterMember member = candidate.member();
    if (member.newestVersion() >= roster.version()
        && !namesAndAddresses.contains(member.name())
        && !namesAndAddresses.contains(member.address())
        && !bans.isBanned(member)) {
      pendingJoins.add(candidate);
    }
  }

  public boolean hasPendingJoins() {
    forgetSilentJoins();
    return !pendingJoins.isEmpty();
  }

  /** Returns whether that is news. */
  public boolean leaving(int worker) {
    return leavers.add(roster.member(worker));
  }

  /**
   * Whether every member is leaving, and nobody is there to take over. Before cluster version 16
   * the leader cannot tell the others so, and first takes over their partitions.
   */
  public boolean isClusterStopping() {
    return leavers.size() == roster.size()
        && pendingJoins.isEmpty()
        && readyPlan().isEmpty()
        && (roster.size() == 1 || roster.version() >= ClusterVersion.V0_3_1);
  }

  public void deploy(PeerMessage.Deploy request) {
    if (nextCode == null && request.replaced().equals(roster.code().blobRef())) {
      nextCode = request.code();
    }
  }

  /**
   * Plans a generation of the same members at their newest version. Nobody must warm up for that,
   * so it goes before a plan that is not ready. A worker that is leaving may be on its way back to
   * an older release, so that goes first.
   */
  public void raiseVersion() {
    if (roster.newestVersion() > roster.version()
        && roster.obstacleToRise(settings.expectedWorkers()).isEmpty()
        && leavers.isEmpty()) {
      planAtOnce(roster.withVersion(roster.newestVersion()));
    }
  }

  /** Plans a generation of the same members with that change. Nobody must warm up for it. */
  public void changeProvider(PeerMessage.ChangeProvider change) {
    if (!isShedding && leavers.isEmpty()) {
      planAtOnce(roster.withProviders(change.key(), change.next()));
    }
  }

  /**
   * Plans that those members rest. They hold everybody up, so this goes before any plan that is not
   * ready, and waits for no turn.
   */
  public void shed(List<Integer> slow, Snapshot latest) {
    if (!isShedding && readyPlan().isEmpty()) {
      isShedding = true;
      List<ClusterMember> slowMembers = slow.stream().map(roster::member).toList();
      adopt(PlacementPlanner.resting(roster, slowMembers), roster.code(), latest);
      gains.keySet().forEach(member -> askToWarmUp(member, latest));
    }
  }

  /** That resting member gets a share again in the next plan. */
  public void recovered(int worker) {
    resting.remove(roster.member(worker));
  }

  /** Plans a generation in which that member and the leader have changed places. */
  public void handLeadTo(int worker) {
    planAtOnce(roster.ledBy(worker));
  }

  /** Sees to it that a new generation begins, even if nothing changes. */
  public void renew() {
    planAtOnce(roster);
  }

  private void planAtOnce(Roster next) {
    if (readyPlan().isEmpty()) {
      plan = next;
      gains.clear();
      cold.clear();
    }
  }

  public void warmed(PeerMessage.WarmedUp report, Snapshot latest) {
    CatchUp catchUp = report.plan() == planNumber ? gains.get(report.member()) : null;
    if (catchUp != null && catchUp.reached(report.snapshotNumber(), latest.number())) {
      cold.remove(report.member());
    }
    if (catchUp != null) {
      answeredAt.put(report.member(), clock.now());
    }
  }

  /** The next roster, once all workers have warmed up for it. From then on it does not change. */
  public Optional<Roster> readyPlan() {
    return cold.isEmpty() ? Optional.ofNullable(plan) : Optional.empty();
  }

  public boolean isWarmingUp() {
    return !cold.isEmpty();
  }

  /** The members that have kept a plan waiting for a while: to warm up, or then to take over. */
  public List<Integer> awaitedMembers() {
    if (plan == null || clock.now() - plannedAt < timeouts.silenceMillis()) {
      return List.of();
    }
    Set<ClusterMember> awaited = cold.isEmpty() ? Set.of(plan.member(BroadcastTree.LEADER)) : cold;
    return awaited.stream().filter(members::contains).map(roster::indexOf).sorted().toList();
  }

  /** {@code openedCount}: the positions that this generation has opened or replayed so far. */
  public void tick(Snapshot latest, long openedCount) {
    if (readyPlan().isPresent() || !turn.isDue(timeouts.heartbeatMillis())) {
      return;
    }
    forgetSilentJoins();
    leaveOutJoinersThatDoNotAnswer();
    measureLoad(openedCount);
    if (!isShedding) {
      replan(latest);
    }
    gains.keySet().forEach(member -> askToWarmUp(member, latest));
  }

  /** Call it for each snapshot up to the switch, since a joiner hears of them only so. */
  public void tellJoiners(Snapshot latest) {
    gains.keySet().stream()
        .filter(member -> !members.contains(member))
        .forEach(member -> askToWarmUp(member, latest));
  }

  private void askToWarmUp(ClusterMember member, Snapshot latest) {
    peerSender.send(
        member,
        new PeerMessage.WarmUp(
            roster.generation(), planNumber, gains.get(member).partitions(), latest, plan.code()));
  }

  /** Returns what the workers will gain, if that has changed since the last call. */
  public Optional<Message.Gains> takeChangedGains() {
    List<Message.Gain> present = new ArrayList<>();
    gains.forEach((member, catchUp) -> present.add(new Message.Gain(member, catchUp.fetched())));
    boolean hasChanged = !present.equals(takenGains);
    takenGains = present;
    return hasChanged ? Optional.of(new Message.Gains(present)) : Optional.empty();
  }

  public void told(PeerMessage.OnDisk answer) {
    onDisks.put(roster.member(answer.from()), answer.partitions());
  }

  /**
   * Takes the place of {@link #tick} until every member has restored its partitions. Nobody should
   * wait for the log to supply what a live worker holds. So if one that wants to join has a
   * partition that its owner lacks, this returns a roster to change to at once.
   */
  public Optional<Roster> planWhileRestoring() {
    if (pendingJoins.isEmpty() || !turn.isDue(timeouts.heartbeatMillis())) {
      return Optional.empty();
    }
    forgetSilentJoins();
    BitSet lacking = new BitSet();
    for (PartitionAssignment each : roster.assignments()) {
      BitSet unconfirmed = (BitSet) each.owned().clone();
      if (onDisks.get(each.member()) instanceof BitSet onDisk) {
        unconfirmed.andNot(onDisk);
        lacking.or(unconfirmed);
      }
      if (isOffered(unconfirmed)) {
        peerSender.send(
            each.member(), new PeerMessage.DiskQuery(roster.generation(), roster.indexOf(self)));
      }
    }
    return isOffered(lacking) ? Optional.of(withJoiningDisks()) : Optional.empty();
  }

  /**
   * Takes the place of {@link #tick} in a generation that cannot finish its replay, and so cannot
   * drain. Any worker that wants to join may be the one that can, so it is taken in at once.
   */
  public Optional<Roster> planWithAnyJoiner() {
    return hasPendingJoins() && turn.isDue(timeouts.heartbeatMillis())
        ? Optional.of(withJoiningDisks())
        : Optional.empty();
  }

  private boolean isOffered(BitSet partitions) {
    return pendingJoins.all().stream().anyMatch(join -> join.onDisk().intersects(partitions));
  }

  /** A member that has not answered is taken to have its partitions, and so keeps them. */
  private Roster withJoiningDisks() {
    Map<ClusterMember, BitSet> disks = new LinkedHashMap<>();
    for (PartitionAssignment each : roster.assignments()) {
      disks.put(each.member(), onDisks.getOrDefault(each.member(), each.kept()));
    }
    pendingJoins.all().forEach(join -> disks.put(join.member(), join.onDisk()));
    List<PartitionAssignment> assignments =
        PlacementPlanner.afterFailure(Optional.of(roster), List.copyOf(disks.keySet()), disks);
    return new Roster(
        roster.generation(), assignments, roster.code(), roster.version(), roster.providers());
  }

  private void forgetSilentJoins() {
    pendingJoins.dropSilent(timeouts.timeoutMillis());
  }

  /**
   * A joiner stops asking by itself if its disk or the log fails it. It cannot tell that the plan
   * does not reach it, and has no answer while its code does not load.
   */
  private void leaveOutJoinersThatDoNotAnswer() {
    for (JoinCandidate join : pendingJoins.all()) {
      ClusterMember joiner = join.member();
      if (cold.contains(joiner)
          && clock.now() - answeredAt.getOrDefault(joiner, plannedAt)
              >= settings.slownessMillis()) {
        telemetry.notice(LifecycleEvent.LEFT_OUT_OF_PLAN, joiner.name() + " does not warm up");
        pendingJoins.drop(joiner);
        bans.add(joiner, settings.slownessMillis());
      }
    }
  }

  private void measureLoad(long openedCount) {
    long millis = clock.now() - measuredAt;
    if (millis >= LOAD_WINDOW_MILLIS) {
      isBusy = 1_000 * (openedCount - measuredCount) / millis >= settings.busyPerSecond();
      measuredAt = clock.now();
      measuredCount = openedCount;
    }
  }

  /** A deploy does not wait for anyone to fetch partitions, so it gets a plan of its own. */
  private void replan(Snapshot latest) {
    if (nextCode != null) {
      if (plan == null || !plan.code().equals(nextCode)) {
        adopt(roster.assignments(), nextCode, latest);
      }
      return;
    }
    List<ClusterMember> wanted = wantedMembers();
    boolean steady = wanted.equals(lastWanted);
    lastWanted = wanted;
    if (plan != null && !wanted.equals(plan.members())) {
      plan = null;
      gains.clear();
      cold.clear();
    }
    boolean isRampOver =
        clock.now() - startedAt >= (isBusy ? settings.rampMillis() : LOAD_WINDOW_MILLIS);
    boolean isWanted =
        (unbalanced && isRampOver)
            || (!wanted.equals(roster.members()) && !areOnlyReturnsThatCanWait())
            || !resting.equals(roster.restingMembers());
    if (plan == null && steady && isWanted) {
      adopt(
          PlacementPlanner.balanced(roster, wanted, candidates(), resting), roster.code(), latest);
    }
  }

  /**
   * In a busy grid, a few more workers are not worth a stop of all sales. So those that were slow
   * come back with the next plan, or when it is quiet.
   */
  private boolean areOnlyReturnsThatCanWait() {
    List<JoinCandidate> joins = pendingJoins.all();
    return !PlacementPlanner.allowsRest(roster.size())
        && leavers.isEmpty()
        && MEMBERS_FOR_A_WAITING_RETURN * joins.size() < roster.size()
        && joins.stream().map(JoinCandidate::member).allMatch(isReturnToABusyCluster);
  }

  /**
   * The workers that want to join. One whose code is not yet JIT-compiled is marked so only if the
   * cluster is busy.
   */
  private List<JoinCandidate> candidates() {
    boolean ramps = isBusy && settings.rampMillis() > 0;
    return nextJoins().stream()
        .map(each -> new JoinCandidate(each.member(), each.onDisk(), each.isCold() && ramps))
        .toList();
  }

  /**
   * The members of the next generation. The first will lead it and must be a member already, so if
   * all are leaving, this leader stays until last.
   */
  private List<ClusterMember> wantedMembers() {
    List<ClusterMember> wanted = new ArrayList<>(roster.members());
    wanted.removeAll(leavers);
    if (wanted.isEmpty()) {
      wanted.add(self);
    }
    nextJoins().forEach(join -> wanted.add(join.member()));
    return wanted;
  }

  /**
   * A leave goes first, so that it waits for no joiner. But if most members are leaving, the rest
   * could not take their partitions alone.
   */
  private List<JoinCandidate> nextJoins() {
    return leavers.isEmpty() || 2 * leavers.size() > roster.size()
        ? pendingJoins.next()
        : List.of();
  }

  private void adopt(List<PartitionAssignment> assignments, DeployedCode code, Snapshot latest) {
    plan = new Roster(roster.generation(), assignments, code, roster.version(), roster.providers());
    planNumber++;
    plannedAt = clock.now();
    answeredAt.clear();
    gains.clear();
    cold.clear();
    Map<String, PartitionAssignment> present = new TreeMap<>();
    roster.assignments().forEach(each -> present.put(each.member().name(), each));
    for (PartitionAssignment assignment : assignments) {
      BitSet fetched = assignment.kept();
      BitSet promoted = new BitSet();
      if (present.get(assignment.member().name()) instanceof PartitionAssignment now) {
        fetched.andNot(now.kept());
        promoted.or(assignment.owned());
        promoted.and(now.standby());
      }
      CatchUp catchUp = new CatchUp(fetched, promoted, latest.number());
      if (!catchUp.partitions().isEmpty()
          || !code.equals(roster.code())
          || !members.contains(assignment.member())) {
        gains.put(assignment.member(), catchUp);
        cold.add(assignment.member());
      }
    }
    telemetry.notice(
        LifecycleEvent.PLANNED_CHANGE,
        "%d workers, of which %d must warm up".formatted(assignments.size(), cold.size()));
  }
}
