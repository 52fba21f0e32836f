package baton.engine.cluster.membership;

import static baton.engine.cluster.support.WorkerClock.NEVER;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlReader;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.PartitionAssignment;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.settings.MembershipSettings;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.Timeouts;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.Links;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.cluster.wire.PeerSender;
import baton.engine.waits.PauseStage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Starts a new generation when this one has failed. A member that suspects another tells the
 * leader, which claims the next generation in the control log. A member that suspects the leader
 * makes the claim itself.
 *
 * <p>A worker claims at once only if half of the members answer its pings, so that one which is cut
 * off does not take over from a healthy majority. If only a quarter answer, it claims once the
 * others have shown no sign of life in the log. These rules affect only availability. Safety comes
 * from the order of the control log.
 *
 * <p>A worker whose claim has lost watches the winner, and claims again if that one fails before it
 * has begun its generation.
 */
public final class FailoverHandler implements Links.Trouble {
  private static final long STAGGER_MILLIS = 60;
  private static final int LAST_RANK = 8;
  private static final long TIE_MILLIS = 200;

  /** Each ping may need a new connection, so in a larger cluster a random sample stands for all. */
  private static final int MAX_CANVASSED = 128;

  /** Lets the survivors' last batches commit before a claim, so that they need no replay. */
  public interface Drain {
    /** Returns for how long after the first call the claim should wait, as things stand. */
    long patienceNanos(Set<Integer> failed);
  }

  public interface Outcomes {
    void won(WonClaim wonClaim);

    /** This worker must become an outsider. */
    void gaveUp(String why);
  }

  /**
   * The member whose claim came before this worker's, and when the log showed that.
   *
   * @param hasRoster whether it has committed its roster, which includes this worker
   */
  private record Winner(int worker, long generation, boolean hasRoster, long seenAt) {}

  private final ClusterMember ownMember;
  private final MembershipSettings settings;
  private final int maxWorkersWithoutHubs;
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Log log;
  private final PeerSender peerSender;
  private final Jobs jobs;
  private final ControlReader reader;
  private final MembershipState membership;
  private final Roster roster;
  private final Supplier<Snapshot> latestSnapshot;
  private final Drain drain;
  private final int self;
  private final Outcomes outcomes;
  private final Timeouts timeouts;
  private final Periodic reminder;
  private final Periodic leaderCheck;
  private final Set<Integer> accused = new TreeSet<>();
  private final Accusations accusations = new Accusations();

  /** Those of the accused that refuse connections. */
  private final Set<Integer> gone = new TreeSet<>();

  /** The workers whose link with this one has lost something. */
  private final Set<Integer> brokenLinks = new TreeSet<>();

  /** At the leader, those that are accused because their links keep breaking. */
  private final Set<Integer> accusedForLinks = new TreeSet<>();

  private final Map<ClusterMember, BitSet> onDisks = new HashMap<>();
  private Links links;
  private int parent;
  private List<Integer> neighbours;
  private final List<Integer> electorate;
  private long troubledSince = NEVER;
  private long canvassedAt = NEVER;

  /**
   * When the next generation last came closer. Timeouts count from then, so they never cut work
   * short.
   */
  private long advancedAt;

  private long lastProgress;

  /** The workers that have said that they are in this generation no more. */
  private final Set<Integer> movedOn = new TreeSet<>();

  private Roster plan;
  private boolean hasHeardSilence;
  private boolean wasLeaderLate;
  private long probedLeaderAt = NEVER;
  private boolean isProbingLeader;
  private long unopposedSince = NEVER;

  /** When the log showed the roster of a generation that beat this worker's claim. */
  private long rosterSeenAt = NEVER;

  /** Null unless this worker could take its place. */
  private Winner winner;

  /** By the monotonic clock. Only valid while it is draining. */
  private long drainBeganNanos;

  private boolean isDraining;
  private boolean claimed;
  private boolean hasClaimedAsMinority;
  private boolean claiming;

  public FailoverHandler(
      ClusterMember ownMember,
      MembershipSettings settings,
      int maxWorkersWithoutHubs,
      WorkerClock clock,
      Telemetry telemetry,
      Log log,
      PeerSender peerSender,
      Jobs jobs,
      MembershipState membership,
      Roster roster,
      Supplier<Snapshot> latestSnapshot,
      Drain drain,
      Outcomes outcomes) {
    this.ownMember = ownMember;
    this.settings = settings;
    this.maxWorkersWithoutHubs = maxWorkersWithoutHubs;
    this.clock = clock;
    this.telemetry = telemetry;
    this.log = log;
    this.peerSender = peerSender;
    this.jobs = jobs;
    this.membership = membership;
    this.roster = roster;
    this.latestSnapshot = latestSnapshot;
    this.drain = drain;
    this.outcomes = outcomes;
    reader = new ControlReader(log, jobs::isClosed);
    self = roster.indexOf(ownMember);
    timeouts = Timeouts.of(settings, roster.size());
    electorate = electorateOf(self, roster);
    reminder = new Periodic(clock);
    leaderCheck = new Periodic(clock);
  }

  private static List<Integer> electorateOf(int self, Roster roster) {
    List<Integer> others = new ArrayList<>(IntStream.range(0, roster.size()).boxed().toList());
    others.remove(Integer.valueOf(self));
    Collections.shuffle(others, new SplittableRandom(roster.generation()));
    return others.stream().limit(MAX_CANVASSED).sorted().toList();
  }

  /**
   * Starts pinging this worker's parent and children. It also pings one sibling, so that a slow
   * parent can be told by comparison.
   */
  public void watch(Links generationLinks, BroadcastTree tree) {
    links = generationLinks;
    neighbours = tree.neighboursOf(self);
    tree.childrenOf(self).forEach(links::watchChild);
    if (self != BroadcastTree.LEADER) {
      List<Integer> siblings = tree.childrenOf(tree.parentOf(self));
      parent = tree.parentOf(self);
      links.watch(parent);
      if (siblings.size() > 1) {
        links.watch(siblings.get((siblings.indexOf(self) + 1) % siblings.size()));
      }
    }
    // With hubs, only its own row exchanges messages with a worker, and a row often fails as a
    // whole. So a worker in another row watches it too.
    if (hasHubs() && tree.oppositeOf(self) != self) {
      links.watch(tree.oppositeOf(self));
    }
  }

  public boolean isTroubled() {
    return troubledSince != NEVER;
  }

  @Override
  public void suspect(int worker, LifecycleEvent why) {
    if (why == LifecycleEvent.SUSPECTED_GONE) {
      gone.add(worker);
    }
    if (worker == BroadcastTree.LEADER && self == BroadcastTree.LEADER) {
      outcomes.gaveUp("it is unfit to lead");
    } else if (accused.add(worker)) {
      telemetry.notice(why, roster.member(worker).name());
      accusations.add(self, worker);
      hasHeardSilence |= why == LifecycleEvent.SUSPECTED_SILENT;
      alarm();
    }
  }

  @Override
  public void lost(int worker, String why) {
    brokenLinks.add(worker);
    if (self != BroadcastTree.LEADER || keepsLeadingAfterBreak(self, worker)) {
      broken(why);
    }
  }

  /** That worker has answered a ping as an outsider, or from a later generation. */
  public void movedOn(int worker) {
    movedOn.add(worker);
    broken(roster.member(worker).name() + " is not in this generation");
  }

  /** Ends the generation, and accuses nobody. */
  public void broken(String why) {
    if (!isTroubled()) {
      telemetry.notice(LifecycleEvent.LINK_BROKEN, why);
      alarm();
    }
  }

  /** Another member's report, at the leader. */
  public void told(PeerMessage.Suspect report) {
    report.accused().forEach(worker -> accusations.add(report.from(), worker));
    hasHeardSilence |= report.hasHeardSilence();
    if (report.brokenLinks().stream()
        .allMatch(other -> keepsLeadingAfterBreak(report.from(), other))) {
      alarm();
    }
  }

  public void told(PeerMessage.OnDisk answer) {
    onDisks.put(roster.member(answer.from()), answer.partitions());
  }

  /** The leader's verdict, which every member hears. */
  public void dismissed(List<Integer> workers, LifecycleEvent why) {
    List<ClusterMember> members = workers.stream().map(roster::member).toList();
    telemetry.notice(
        why, members.stream().map(ClusterMember::name).collect(Collectors.joining(", ")));
    if (why == LifecycleEvent.DISMISSED_AS_SLOW) {
      membership.dismissals().add(members);
    }
    if (workers.contains(self)) {
      membership.dismissed(why);
      outcomes.gaveUp(
          why == LifecycleEvent.ALL_LEAVING
              ? "all workers are stopping"
              : "it was holding the others up");
      return;
    }
    accused.addAll(workers);
    workers.forEach(worker -> accusations.add(worker, worker));
    alarm();
  }

  public void takeOver(Roster handedPlan) {
    if (!claimed) {
      plan = handedPlan;
      telemetry.pause().beginAfter(PauseStage.SNAPSHOT, 0);
      troubledSince = Math.min(troubledSince, clock.now());
      claim();
    }
  }

  public void tick() {
    pingAllIfLeaderIsLate();
    if (isLate(parent)
        && links.silentMillis(BroadcastTree.LEADER) == 0
        && leaderCheck.isDue(timeouts.heartbeatMillis())) {
      links.pingOnce(BroadcastTree.LEADER); // All who watch it may have been cut off with it.
    }
    noteProgress();
    long stalledMillis = clock.now() - Math.max(troubledSince, advancedAt);
    if (claiming && stalledMillis >= claimTimeoutMillis()) {
      outcomes.gaveUp("it cannot reach the log");
    }
    if (!isTroubled() || claiming) {
      return;
    }
    long timeoutMillis = isClaimAwaited() ? claimTimeoutMillis() : timeouts.timeoutMillis();
    // A roster that is committed waits for the log no longer, so one that has not come is lost.
    if (stalledMillis >= timeoutMillis || clock.now() - rosterSeenAt >= timeouts.timeoutMillis()) {
      outcomes.gaveUp(
          canvassedAt == NEVER || claimed
              ? "no next generation came"
              : "it reaches too few others");
    } else if (reminder.isDue(timeouts.heartbeatMillis())) {
      report();
    }
    claimIfSupported();
  }

  /**
   * A claimant gives up by itself if the log is silent. So while it answers as a member, it is
   * reading the tail, and the others' wait is never less than one silence from its end.
   */
  private void noteProgress() {
    if (reader.progress() != lastProgress) {
      lastProgress = reader.progress();
      advancedAt = clock.now();
    } else if (isTroubled() && !claiming && isClaimAwaited() && isClaimantAtWork()) {
      long lastMoment = clock.now() + timeouts.silenceMillis() - claimTimeoutMillis();
      advancedAt = Math.max(advancedAt, lastMoment);
    }
  }

  private boolean isClaimantAtWork() {
    if (canvassedAt != NEVER && (winner == null || winner.hasRoster())) {
      return false;
    }
    int claimant = canvassedAt == NEVER ? BroadcastTree.LEADER : winner.worker();
    return !movedOn.contains(claimant)
        && clock.now() - troubledSince < settings.stuckMillis()
        && links.hasAnsweredSince(claimant, clock.now() - timeouts.silenceMillis());
  }

  /** Call it on each pong and commit too, so that a claim waits for no tick. */
  public void claimIfSupported() {
    if (canvassedAt == NEVER || claiming) {
      return;
    }
    long margin = 2 * supporterCount() - (electorate.size() + 1);
    long delayMillis = STAGGER_MILLIS * rank() + (margin == 0 ? TIE_MILLIS : 0);
    if (hasHeardSilence && hasHubs()) {
      // Others may have failed at the same time. Few workers watch each of them, so allow those one
      // more heartbeat to notice.
      delayMillis += timeouts.heartbeatMillis() + Settings.TICK_MILLIS;
    }
    if (margin >= 0 && !claimed && clock.now() - canvassedAt >= delayMillis) {
      claimOnceDrained();
    } else if (margin >= 0 && winner != null && accused.contains(winner.worker())) {
      replaceWinner();
    } else if (margin < 0 && isLeaderProbeDue()) {
      leaderProbe();
    }
  }

  /**
   * One that refuses connections is replaced at once. One that is only silent may be cut off from
   * this worker alone, so it first gets time to show in the log that it lives.
   */
  private void replaceWinner() {
    Winner suspect = winner;
    if (gone.contains(suspect.worker())) {
      claimAfter(suspect.generation());
    } else if (!suspect.hasRoster() && clock.now() - suspect.seenAt() >= timeouts.silenceMillis()) {
      claiming = true;
      attempt(
              logState -> {
                judge(logState);
                if (winner != null
                    && winner.generation() == suspect.generation()
                    && !winner.hasRoster()) {
                  claimAfter(suspect.generation());
                }
              })
          .findWinner();
    }
  }

  /**
   * Long enough for Kafka to replace a log node that failed together with a worker, and for an
   * append that began just before that to time out.
   */
  private long claimTimeoutMillis() {
    return 3 * timeouts.timeoutMillis();
  }

  /**
   * Whether this worker's side is making a claim. If so it waits longer, since becoming an outsider
   * would make its clients retry elsewhere. A minority does not, since it cannot replace a winner.
   */
  private boolean isClaimAwaited() {
    return canvassedAt == NEVER
        ? self != BroadcastTree.LEADER
            && links.hasAnsweredSince(BroadcastTree.LEADER, troubledSince)
        : claimed && !hasClaimedAsMinority;
  }

  /**
   * Pings all neighbours as soon as the leader is late. If this worker then has to claim, it
   * already knows who else has failed.
   */
  private void pingAllIfLeaderIsLate() {
    boolean isLate = isLate(BroadcastTree.LEADER);
    if (isLate && !wasLeaderLate) {
      neighbours.forEach(links::pingOnce);
    }
    wasLeaderLate = isLate;
  }

  /**
   * This worker, and those that answer it. Its neighbours alone would not do, since half of them
   * are its own row, which is often cut off with it.
   */
  private long supporterCount() {
    return 1 + electorate.stream().filter(this::answers).count();
  }

  private boolean isLate(int ancestor) {
    return self != BroadcastTree.LEADER
        && 4 * links.silentMillis(ancestor) >= timeouts.silenceMillis();
  }

  private boolean answers(int neighbour) {
    return links.hasAnsweredSince(neighbour, canvassedAt);
  }

  /** How many workers may claim before this one. Those that it cannot reach are not waited for. */
  private long rank() {
    long unreached =
        neighbours.stream()
            .filter(worker -> worker > BroadcastTree.LEADER && worker < self && !answers(worker))
            .count();
    return Math.clamp(self - 1 - unreached, 0, LAST_RANK);
  }

  private boolean hasHubs() {
    return roster.size() > maxWorkersWithoutHubs;
  }

  /**
   * Probes are repeated, because a rival's claim that lands late looks like the leader's answer,
   * even if that rival never learns that it has won.
   */
  private boolean isLeaderProbeDue() {
    return !isProbingLeader
        && (probedLeaderAt == NEVER
            ? clock.now() - canvassedAt >= TIE_MILLIS
            : clock.now() - probedLeaderAt >= timeouts.silenceMillis() / 4);
  }

  /**
   * Asks through the log whether the leader is alive. The unreachable workers may be cut off from
   * the log too, so the wait for a sign of them starts now.
   */
  private void leaderProbe() {
    if (probedLeaderAt == NEVER) {
      telemetry.notice(LifecycleEvent.PROBED_LEADER, "too few others answer");
    }
    probedLeaderAt = clock.now();
    isProbingLeader = true;
    Snapshot latest = latestSnapshot.get();
    jobs.attempt(
        () -> {
          new ControlRecord.LeaderProbe().appendTo(log);
          return reader.outline(Optional.of(latest));
        },
        logState -> {
          isProbingLeader = false;
          if (logState.hasUnansweredLeaderProbe()) {
            membership.probedLeader(logState);
          }
          claimIfUnopposed(logState);
        },
        () -> {
          isProbingLeader = false;
          unopposedSince = NEVER;
        });
  }

  /**
   * Lets a minority take over. The other side of a network partition notices it as soon as this
   * one, so if the log works and still has no claim or answer from them, they cannot reach it. A
   * side with under a quarter does not claim here, but only after the outsiders' longer wait, since
   * it would be a poor replacement for a majority that is merely late.
   */
  private void claimIfUnopposed(ControlLogState logState) {
    boolean isUnopposed =
        logState.generation() == roster.generation()
            && (self == BroadcastTree.LEADER
                || logState.hasUnansweredLeaderProbe()); // A leader answers its own.
    unopposedSince = isUnopposed ? Math.min(unopposedSince, clock.now()) : NEVER;
    if (!claimed
        && clock.now() - unopposedSince >= timeouts.silenceMillis() * 3 / 4
        && 4 * supporterCount() >= electorate.size() + 1) {
      telemetry.count("claims_by_a_minority", 1);
      hasClaimedAsMinority = true;
      claim();
    }
  }

  /**
   * Judges a broken link, at the leader, which steps down if it is the worse end. A tie spares it.
   */
  private boolean keepsLeadingAfterBreak(int one, int other) {
    Optional<ClusterMember> blamed =
        membership
            .brokenLinks()
            .blame(
                roster.member(Math.max(one, other)),
                roster.member(Math.min(one, other)),
                roster.generation());
    if (blamed.isEmpty()) {
      return true;
    }
    int worse = roster.indexOf(blamed.get());
    if (accusedForLinks.add(worse)) {
      telemetry.notice(
          LifecycleEvent.SUSPECTED_LINK, roster.member(worse).name() + " keeps losing messages");
    }
    if (worse == self) {
      membership.failedAsLeader();
      outcomes.gaveUp("its links keep losing messages");
      return false;
    }
    accusations.add(worse, worse);
    return true;
  }

  private void alarm() {
    if (!isTroubled()) {
      telemetry.pause().beginAfter(PauseStage.DETECTION, links.longestSilenceMillis());
    }
    troubledSince = Math.min(troubledSince, clock.now());
    if (canvassedAt == NEVER
        && (self == BroadcastTree.LEADER || accused.contains(BroadcastTree.LEADER))) {
      canvassedAt = clock.now();

      neighbours.forEach(links::watch);
      electorate.stream().filter(worker -> !neighbours.contains(worker)).forEach(links::pingOnce);
    }
    report();
    claimIfSupported();
  }

  private void report() {
    if (canvassedAt == NEVER && plan == null) {
      peerSender.send(
          roster.member(BroadcastTree.LEADER),
          new PeerMessage.Suspect(
              roster.generation(),
              self,
              List.copyOf(accused),
              hasHeardSilence,
              List.copyOf(brokenLinks)));
    }
  }

  private void claimOnceDrained() {
    long patienceNanos = drain.patienceNanos(accusations.culprits(self));
    if (!isDraining) {
      isDraining = true;
      drainBeganNanos = clock.monotonicNanos();
    }
    if (clock.monotonicNanos() - drainBeganNanos >= patienceNanos) {
      telemetry.pause().ended(PauseStage.DRAIN);
      claim();
    }
  }

  private void claim() {
    claimAfter(roster.generation());
  }

  private void claimAfter(long generation) {
    boolean isFavourite = !claimed && (plan != null || self <= BroadcastTree.LEADER + 1);
    claimed = true;
    claiming = true;
    winner = null;
    rosterSeenAt = NEVER;
    askStandbys();
    if (isFavourite) {
      attempt(this::judge).claimAsFavourite(generation);
    } else {
      attempt(this::judge).claimUnlessBeaten(generation);
    }
  }

  private ClaimAttempt attempt(Consumer<ControlLogState> done) {
    return new ClaimAttempt(jobs, log, reader, telemetry, ownMember, latestSnapshot.get(), done);
  }

  /** The answers that come while the claim goes through the log are used. None is waited for. */
  private void askStandbys() {
    onDisks.clear();
    BitSet lost = new BitSet();
    accusations.culprits(self).forEach(worker -> lost.or(roster.assignments().get(worker).owned()));
    for (PartitionAssignment each : roster.assignments()) {
      if (each.standby().intersects(lost) && !each.member().equals(ownMember)) {
        peerSender.send(each.member(), new PeerMessage.DiskQuery(roster.generation(), self));
      }
    }
  }

  private void judge(ControlLogState logState) {
    claiming = false;
    winner = null;
    telemetry.pause().ended(PauseStage.READ);
    if (!membership.mayLead(logState)) {
      if (logState.roster().filter(next -> next.generation() > roster.generation()).isPresent()) {
        rosterSeenAt = clock.now();
      }
      telemetry.notice(
          LifecycleEvent.CLAIM_LOST, "generation " + logState.generation() + " came first");
      watchWinner(logState);
    } else if (plan != null && accused.isEmpty()) {
      outcomes.won(new WonClaim.Planned(logState, plan));
    } else if (unopposedSince != NEVER && neighbours.size() + 1 < roster.size()) {
      outcomes.won(new WonClaim.Cold(logState, true)); // It has not asked everyone on its side yet.
    } else {
      accusedForLinks.forEach(
          worker -> membership.joinBans().add(roster.member(worker), settings.slownessMillis()));
      outcomes.won(new WonClaim.Failover(logState, survivors(), Map.copyOf(onDisks)));
    }
  }

  /**
   * This worker can take the winner's place only if it knows all members of the log's last roster,
   * and is one of them. Those that the winner has removed stay out.
   */
  private void watchWinner(ControlLogState logState) {
    int worker = logState.leader().map(roster::indexOf).orElse(Roster.NOBODY);
    Roster last = logState.roster().orElse(roster);
    Set<ClusterMember> remaining = Set.copyOf(last.members());
    if (worker == Roster.NOBODY
        || worker == self
        || !remaining.contains(ownMember)
        || !Set.copyOf(roster.members()).containsAll(remaining)) {
      return;
    }
    IntStream.range(0, roster.size())
        .filter(each -> !remaining.contains(roster.member(each)))
        .forEach(removed -> accusations.add(removed, removed));
    long generation = logState.generation();
    winner = new Winner(worker, generation, last.generation() == generation, clock.now());
    links.watch(worker);
  }

  /**
   * The members of the next generation, this worker first. The last members take the numbers of
   * those that are removed, so that the rest keep their neighbours and their connections.
   */
  private List<ClusterMember> survivors() {
    for (int worker : neighbours) {
      // Workers often fail together, and each one that is missed here costs another timeout.
      if (2 * links.silentMillis(worker) > timeouts.silenceMillis()) {
        accusations.add(self, worker);
      }
    }
    Set<Integer> culprits = accusations.culprits(self);
    List<Integer> places = new ArrayList<>(IntStream.range(0, roster.size()).boxed().toList());
    Collections.swap(places, BroadcastTree.LEADER, self);
    for (int place = places.size() - 1; place > BroadcastTree.LEADER; place--) {
      if (culprits.contains(places.get(place))) {
        places.set(place, places.getLast());
        places.removeLast();
      }
    }
    return places.stream().map(roster::member).toList();
  }
}
