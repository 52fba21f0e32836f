package baton.engine.cluster.membership;

import static baton.engine.cluster.support.WorkerClock.NEVER;

import baton.engine.cluster.code.ProgramCache;
import baton.engine.cluster.control.AgreedSettings;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlReader;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.layout.JoinCandidate;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.settings.MembershipSettings;
import baton.engine.cluster.storage.LocalSnapshotStore;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.Timeouts;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.cluster.wire.PeerSender;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The role of a worker that is in no generation. It finds the leader in the log and asks to join.
 * If the leader is silent, it may be this worker that is cut off. So it first asks through the log
 * whether the leader is alive, and claims a new generation only if there is no answer there either.
 */
public final class Joiner {
  private static final int TIMEOUTS_AFTER_FAILING_AS_LEADER = 5;

  private final ClusterMember self;
  private final MembershipSettings settings;
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Platform platform;
  private final Log log;
  private final PeerSender peerSender;
  private final Jobs jobs;
  private final ControlReader reader;
  private final MembershipState membership;
  private final LocalSnapshotStore localStore;
  private final ProgramCache programCache;
  private final Consumer<WonClaim> won;
  private final Periodic heartbeat;
  private final long startedAt;
  private final Optional<MembershipState.SeenLeaderProbe> earlierLeaderProbe;
  private Timeouts timeouts;
  private long generation = ControlLogState.NO_GENERATION;
  private ClusterMember leader;
  private long heardAt;

  /** With a ping of full size, which it sends only from when it knows the roster. */
  private boolean hasReachedLeader;

  /** The leader for which it has written a {@link JoinProof}, or null. */
  private ClusterMember provenTo;

  private long proofEnd;
  private boolean isProving;
  private long probedSince;
  private boolean leaderIsGone;

  /** Null until the log has shown the roster of the generation that it follows. */
  private JoinProbe joinProbe;

  /** Those of that roster. */
  private AgreedSettings leadersSettings;

  /** The member of that roster with this worker's name, until the operator has been told. */
  private Optional<ClusterMember> namesake = Optional.empty();

  private boolean hasOthers;
  private boolean isEager;
  private long readAt;
  private boolean busy;
  private long lastCommitted = ControlLogState.NO_GENERATION;
  private long leaderProbeSeenAt = NEVER;
  private long leaderProbeAt;

  /** The offset of its last append that was acknowledged. The log may drop what comes after. */
  private long acknowledgedOffset = ControlLogState.NO_GENERATION;

  public Joiner(
      ClusterMember self,
      MembershipSettings settings,
      WorkerClock clock,
      Telemetry telemetry,
      Supplier<Jobs> newJobs,
      Platform platform,
      Log log,
      PeerSender peerSender,
      MembershipState membership,
      LocalSnapshotStore localStore,
      ProgramCache programCache,
      Consumer<WonClaim> won) {
    this.programCache = programCache;
    this.localStore = localStore;
    this.self = self;
    this.settings = settings;
    this.clock = clock;
    this.telemetry = telemetry;
    this.platform = platform;
    this.log = log;
    this.peerSender = peerSender;
    this.membership = membership;
    this.won = won;
    jobs = newJobs.get();
    reader = new ControlReader(log, jobs::isClosed);
    heartbeat = new Periodic(clock);
    timeouts = Timeouts.of(settings, 1);
    startedAt = clock.now();
    earlierLeaderProbe = membership.takeLeaderProbe();
  }

  public void tick() {
    if (leader != null && heartbeat.isDue(2 * timeouts.heartbeatMillis())) {
      peerSender.send(
          leader, JoinProbe.ping(clock, /* isFullSize= */ joinProbe != null && !hasReachedLeader));
      if (joinProbe != null) {
        if (!isSilent() && !joinProbe.hasReachedAll()) {
          telemetry.count("joins_held_by_network_partition", 1);
        }
        joinProbe.nextRound();
        reportLastingNamesake();
      }
      apply();
    }
    if (!busy && clock.now() >= readAt && (joinProbe == null || leaderIsGone || isSilent())) {
      consult();
    }
  }

  /** Follows that leader from now on, unless a later one is known. */
  public void follow(long itsGeneration, ClusterMember itsLeader) {
    if (itsGeneration > generation) {
      generation = itsGeneration;
      leader = itsLeader;
      leaderIsGone = itsLeader.address().equals(self.address());
      heardAt = clock.now();
      joinProbe = null;
      isEager = false;
      hasReachedLeader = false;
      membership.heardOf(itsGeneration);
      heartbeat.restart(0); // Its proof waits for the leader's answer.
      apply();
    }
  }

  public void answered(String address, PeerMessage.Pong pong) {
    if (joinProbe != null) {
      joinProbe.answered(address, pong);
    }
    if (leader == null || !leader.address().equals(address)) {
      return;
    }
    if (pong.incarnation() != leader.incarnation()) {
      notLeading(generation);
      return;
    }
    prove();
    hasReachedLeader |= joinProbe != null && pong.ping().sentAt() > probedSince;
    heardAt = clock.now();
    if (joinProbe != null) {
      // Stopping only as a member would cost the others a failover at each of its restarts.
      leadersSettings.requireFitIn(platform.heapBytes());
    }
  }

  public void notLeading(long itsGeneration) {
    if (itsGeneration == generation && !leaderIsGone) {
      leaderIsGone = true;
      readAt = clock.now();
    }
  }

  /** Whether it makes no claim for now, and does not repeat one that has landed late. */
  public boolean declinesToLead() {
    return isDiskStalled() || clock.now() - startedAt < claimDelayMillis();
  }

  public void close() {
    jobs.close();
  }

  /** An earlier process of this worker would have been removed from the roster by now. */
  private void reportLastingNamesake() {
    if (namesake.isPresent()
        && !isSilent()
        && clock.now() - probedSince >= 2 * timeouts.timeoutMillis()) {
      telemetry.notice(
          LifecycleEvent.IDENTITY_IN_USE,
          "the member at %s has the name %s too, so this worker cannot join until that one stops"
              .formatted(namesake.get().address(), self.name()));
      namesake = Optional.empty();
    }
  }

  private void reportIfAddressIsShared(ClusterMember member) {
    if (member.address().equals(self.address()) && !member.name().equals(self.name())) {
      telemetry.notice(
          LifecycleEvent.IDENTITY_IN_USE,
          "the member %s has the address %s too; if it still runs, the two cannot work together"
              .formatted(member.name(), self.address()));
    }
  }

  /** Only to a leader that answers, so that a worker appends nothing for one that has died. */
  private void prove() {
    if (!isProving && !leaderIsGone && !leader.equals(provenTo) && membership.hasAcceptedLog()) {
      isProving = true;
      JoinProof proof = new JoinProof(self, leader);
      jobs.attempt(
          () -> proof.appendTo(log),
          end -> {
            isProving = false;
            provenTo = proof.leader();
            proofEnd = end;
            apply();
          },
          () -> isProving = false);
    }
  }

  private void apply() {
    // The winner of the next claim takes all that ask, and would have to find the bad links anew.
    if (membership.hasFailedAsLeader() && membership.wasDismissed() && declinesToLead()) {
      return;
    }
    if (membership.hasAcceptedLog() && !isDiskStalled()) {
      peerSender.send(leader, application());
    }
  }

  /** It then neither asks to join nor claims, since it would hold up whoever waited for it. */
  private boolean isDiskStalled() {
    return 2 * localStore.stalledMillis() >= settings.slownessMillis();
  }

  private PeerMessage application() {
    isEager |= hasPassed();
    return new PeerMessage.Join(
        generation,
        new JoinCandidate(self, localStore.recoverable(), !membership.hasServed()),
        isEager,
        localStore.isOpening(),
        leader.equals(provenTo) ? proofEnd : JoinProof.NONE);
  }

  private boolean isSilent() {
    return clock.now() - heardAt >= timeouts.silenceMillis();
  }

  /**
   * Whether it is fit to join. A worker that keeps being removed waits longer each time, and until
   * it has stopped being slow.
   */
  private boolean hasPassed() {
    long waitedMillis = clock.now() - startedAt;
    return joinProbe != null
        && hasReachedLeader
        && joinProbe.hasReachedAll()
        && waitedMillis >= membership.penaltyMillis()
        && (isWell() || waitedMillis >= membership.probationMillis());
  }

  /**
   * Some clusters are far apart or paused throughout, so that is held against a worker only after
   * it has been dismissed.
   */
  private boolean isWell() {
    boolean isFit =
        joinProbe.isNear() && 2 * clock.recentPausesMillis() < settings.pausesLimitMillis();
    return joinProbe.isPrompt() && (isFit || !membership.wasDismissed());
  }

  private void consult() {
    busy = true;
    jobs.attempt(
        () -> localStore.witness().readLog(reader, self.name()),
        logState -> {
          membership.logAccepted();
          rest();
          judge(logState);
        },
        () -> {
          rest();
          leaderProbeSeenAt = NEVER; // The leader may have been just as unable to reach the log.
        });
  }

  private void rest() {
    busy = false;
    readAt = clock.now() + 2 * timeouts.heartbeatMillis();
  }

  private void judge(ControlLogState logState) {
    // Even from a read that a claim has overtaken, since the next join must say what the disk has.
    logState.snapshot().ifPresent(latest -> localStore.followIn(logState.generation(), latest));
    if (logState.generation() < generation) {
      if (logState.nextOffset() > generation) {
        // The read is not stale: the log has dropped that claim, and nobody may ever lead by it.
        appendAndRead(new ControlRecord.Claim(logState.generation(), self));
      }
      return;
    }
    if (membership.mayLead(logState) && logState.generation() <= acknowledgedOffset) {
      readTailAndLead(logState);
      return;
    }
    learn(logState);
    if (declinesToLead()) {
      return;
    }
    if (leader == null
        || leaderIsGone
        || (isSilent() && clock.now() - leaderProbeSeenAt >= timeouts.timeoutMillis())) {
      appendAndRead(new ControlRecord.Claim(logState.generation(), self));
    } else if (logState.hasUnansweredLeaderProbe()) {
      leaderProbeSeenAt = Math.min(leaderProbeSeenAt, clock.now());
    } else if (isSilent() && clock.now() >= leaderProbeAt) {
      leaderProbeAt = clock.now() + timeouts.timeoutMillis();
      telemetry.notice(LifecycleEvent.PROBED_LEADER, leader.name() + " does not answer");
      appendAndRead(new ControlRecord.LeaderProbe());
    }
  }

  private void readTailAndLead(ControlLogState outline) {
    busy = true;
    jobs.attempt(
        () -> reader.tail(outline.snapshot()),
        logState -> {
          rest();
          if (membership.mayLead(logState) && logState.generation() == outline.generation()) {
            won.accept(new WonClaim.Cold(logState, membership.hasServed()));
          }
        },
        this::rest);
  }

  /**
   * If a leader was dismissed, the next one is about to claim. One that has failed by itself would
   * come first, and fail again. So it waits until the others have given up on it, and have probed
   * it through the log.
   */
  private long claimDelayMillis() {
    if (membership.hasFailedAsLeader() && hasOthers) {
      return TIMEOUTS_AFTER_FAILING_AS_LEADER * timeouts.timeoutMillis();
    }
    return membership.wasDismissed() ? timeouts.timeoutMillis() : 0;
  }

  private void learn(ControlLogState logState) {
    boolean isFirstLook = leader == null;
    boolean isFollowing = joinProbe != null && logState.generation() == generation;
    logState.leader().ifPresent(member -> follow(logState.generation(), member));
    logState.code().ifPresent(programCache::get); // It loads while the others gather.
    logState.roster().ifPresent(roster -> joinProbe(roster, logState.agreedSettings()));
    if (logState.lastCommitted() != lastCommitted) {
      if (isFollowing && !leaderIsGone) {
        // Each look at a busy leader reads a large record, and can only say again that it lives.
        readAt = clock.now() + timeouts.silenceMillis();
      }
      lastCommitted = logState.lastCommitted();
      leaderProbeSeenAt = NEVER;
    }
    if (isFirstLook
        && earlierLeaderProbe
            .filter(leaderProbe -> leaderProbe.lastCommitted() == lastCommitted)
            .isPresent()) {
      telemetry.count("leader_probes_carried_over", 1);
      leaderProbeSeenAt = earlierLeaderProbe.get().seenAt();
      heardAt = leaderProbeSeenAt - timeouts.silenceMillis();
    }
  }

  private void joinProbe(Roster roster, AgreedSettings itsSettings) {
    timeouts = Timeouts.of(settings, roster.size());
    hasOthers = roster.size() > 1;
    if (joinProbe == null && roster.generation() == generation) {
      leadersSettings = itsSettings;
      probedSince = clock.now();
      namesake =
          roster.members().stream()
              .filter(each -> each.name().equals(self.name()))
              .filter(each -> !each.address().equals(self.address()))
              .findAny();
      roster.members().forEach(this::reportIfAddressIsShared);
      localStore.heardOf(roster);
      joinProbe = new JoinProbe(self, clock, platform, peerSender, roster);
      joinProbe.nextRound();
    }
  }

  private void appendAndRead(ControlRecord record) {
    busy = true;
    jobs.attempt(
        () -> record.appendTo(log),
        offset -> {
          acknowledgedOffset = offset;
          consult();
        },
        this::rest);
  }
}
