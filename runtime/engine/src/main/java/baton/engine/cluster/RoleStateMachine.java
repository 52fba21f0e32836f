package baton.engine.cluster;

import baton.engine.cluster.code.Deployer;
import baton.engine.cluster.code.ProgramCache;
import baton.engine.cluster.code.SwitchApproval;
import baton.engine.cluster.control.AgreedSettings;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.membership.FailoverHandler;
import baton.engine.cluster.membership.Joiner;
import baton.engine.cluster.membership.LeaderElect;
import baton.engine.cluster.membership.MembershipState;
import baton.engine.cluster.membership.SharedLogCheck;
import baton.engine.cluster.membership.WonClaim;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.serving.Scheduler;
import baton.engine.cluster.wire.EarlyMessages;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.waits.PauseStage;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Moves a worker between its three roles, and routes incoming peer messages to the current one. It
 * is an outsider that is trying to join ({@code Joiner}), the winner of an election whose roster is
 * not yet committed ({@code LeaderElect}), or a member of a {@link Generation}.
 */
final class RoleStateMachine implements FailoverHandler.Outcomes {
  private final WorkerServices services;
  private final Deployer deployer;
  private final MembershipState membership;
  private final SharedLogCheck sharedLog;
  private final Consumer<Generation> ended;
  private final EarlyMessages earlyMessages = new EarlyMessages();

  // Exactly one is set, or none after the worker has retired.
  private Joiner joiner;
  private LeaderElect leaderElect;
  private Generation generation;

  /** What the last generation's scheduler has learnt, until the next has it. */
  private Scheduler.Legacy legacy = Scheduler.Legacy.NONE;

  /** For each deploy that this worker has been asked for in this generation, by its code's hash. */
  private final Map<String, SwitchApproval> approvals = new HashMap<>();

  /**
   * @param ended told of each generation that this worker is done with
   */
  RoleStateMachine(WorkerServices services, Deployer deployer, Consumer<Generation> ended) {
    this.services = services;
    this.deployer = deployer;
    this.ended = ended;
    membership = services.membership();
    sharedLog =
        new SharedLogCheck(
            services.self(),
            services.telemetry(),
            services.newJobs().get(),
            services.ports().log(),
            services.peerSender());
    seek();
  }

  Optional<Generation> generation() {
    return Optional.ofNullable(generation);
  }

  boolean isInside() {
    return generation != null || leaderElect != null;
  }

  /** Whether it may stop without handing anything over. */
  boolean isDispensable() {
    return !isInside() || (leaderElect != null && leaderElect.awaitsWitnessesAlone());
  }

  boolean hasRetired() {
    return joiner == null && !isInside();
  }

  void retire() {
    endRole();
    services.admission().handBackAll();
  }

  void tick() {
    if (generation != null) {
      generation.tick();
    } else if (joiner != null
        && services.localStore().troubleMillis()
            > services.settings().current().membership().logTimeoutMillis()) {
      seek(); // It must not hold up a plan while it cannot warm up.
    } else if (joiner != null) {
      joiner.tick();
    } else if (leaderElect != null && leaderElect.hasFailed()) {

      gaveUp("its roster did not count");
    } else if (leaderElect != null) {
      leaderElect.tick();
    }
  }

  void receive(String from, PeerMessage peerMessage) {
    if (hasRetired()) {
      return;
    }
    switch (peerMessage) {
      case PeerMessage.Deploy request when isIn(request.generation()) ->
          deployAskedFor(from, request);
      case PeerMessage.InGeneration inner when isIn(inner.generation()) ->
          generation.receive(inner);
      case PeerMessage.Ping ping
          when ping.generation() >= 0 && leaderElect == null && !isEarly(ping) ->
          services
              .peerSender()
              .send(from, new PeerMessage.NotAMember(ping.generation(), ping.to()));
      case PeerMessage.StandbyDelta copy when mayWarmUpIn(copy.generation()) ->
          services.localStore().hold(Generation.heldFormOf(copy));
      case PeerMessage.Numbered early when membership.isNew(early.generation()) ->
          earlyMessages.keep(early);
      case PeerMessage.InGeneration _ -> {}
      case PeerMessage.Pong pong when isIn(pong.ping().generation()) -> generation.answered(pong);
      case PeerMessage.Pong pong -> asOutsider(outsider -> outsider.answered(from, pong));
      case PeerMessage.EnterGeneration entry -> entered(entry);
      case PeerMessage.NewLeader(long itsGeneration, ClusterMember leader)
          when membership.isNew(itsGeneration) ->
          sharedLog.ifClaimed(itsGeneration, leader, () -> follow(itsGeneration, leader));
      case PeerMessage.NewLeader _ -> {}
      case PeerMessage.Join join -> joined(join);
      case PeerMessage.NotLeading(long itsGeneration) ->
          asOutsider(outsider -> outsider.notLeading(itsGeneration));
      case PeerMessage.WarmUp warm -> warm(from, warm);
      case PeerMessage.Fill fill -> services.localStore().receive(from, fill.message());
      case PeerMessage.FinishSearch question -> deployer.finishSearch(from, question);
      case PeerMessage.SearchReport report when leaderElect != null -> leaderElect.told(report);
      case PeerMessage.SearchReport _ -> {}
    }
  }

  @Override
  public void won(WonClaim wonClaim) {
    if (joiner != null) {
      membership.admitted();
    }
    Map<String, SwitchApproval> askedFor = Map.copyOf(approvals);
    endRole();
    membership.use(wonClaim.logState().generation());
    wonClaim.logState().roster().ifPresent(sharedLog::heardOf);
    services
        .telemetry()
        .notice(LifecycleEvent.CLAIM_WON, "generation " + wonClaim.logState().generation());
    leaderElect =
        new LeaderElect(
            services.self(),
            services.settings().current().membership(),
            services.settings().proposed(),
            services.clock(),
            services.telemetry(),
            services.newJobs(),
            services.ports().log(),
            services.ports().platform()::secretRandom,
            services.peerSender(),
            services.localStore(),
            wonClaim,
            askedFor,
            this::founded);
  }

  /**
   * Makes this worker an outsider. That is deferred, since the call may come from inside the role
   * that it ends.
   */
  @Override
  public void gaveUp(String why) {
    Object role = generation != null ? generation : leaderElect;
    services
        .deferred()
        .add(
            () -> {
              if (role == generation || role == leaderElect) {
                becomeOutsider(why);
              }
            });
  }

  private boolean isIn(long number) {
    return generation != null && generation.roster().generation() == number;
  }

  /**
   * Whether a ping may just have overtaken the roster of its generation, and so must not be
   * answered with a refusal. A parent's ping cannot, since it follows the roster on the same
   * connection.
   */
  private boolean isEarly(PeerMessage.Ping ping) {
    return membership.isNew(ping.generation()) && !ping.toChild();
  }

  private void founded(LeaderElect.InitialState initialState) {
    leaderElect = null;
    services.telemetry().pause().ended(PauseStage.ROSTER);
    Roster roster = initialState.roster();
    enter(roster, initialState.agreedSettings(), initialState.snapshot());
    generation.lead(initialState);
    for (ClusterMember last :
        initialState.logState().roster().map(Roster::members).orElse(roster.members())) {
      if (roster.assignments().stream()
          .noneMatch(assignment -> assignment.member().address().equals(last.address()))) {
        services
            .peerSender()
            .send(last, new PeerMessage.NewLeader(roster.generation(), services.self()));
      }
    }
  }

  private void entered(PeerMessage.EnterGeneration entry) {
    Roster roster = entry.roster();
    if (membership.isNew(roster.generation())
        && roster.indexOf(services.self()) > BroadcastTree.LEADER) {
      if (joiner != null) {
        membership.admitted();
      }
      endRole();
      membership.use(roster.generation());
      services.telemetry().pause().forget();
      enter(roster, entry.agreedSettings(), entry.snapshot());
      earlyMessages.take(roster.generation()).forEach(generation::receive);
    }
  }

  private void enter(Roster roster, AgreedSettings agreedSettings, Snapshot snapshot) {
    services
        .telemetry()
        .notice(
            LifecycleEvent.ENTERED_GENERATION,
            "%d, with %d workers led by %s, from snapshot %d"
                .formatted(
                    roster.generation(),
                    roster.size(),
                    roster.member(BroadcastTree.LEADER).name(),
                    snapshot.number()));
    membership.noteLeaderOf(roster);
    membership
        .rests()
        .entered(roster)
        .ifPresent(
            event -> services.telemetry().notice(event, "in generation " + roster.generation()));
    sharedLog.heardOf(roster);
    services.settings().adopt(agreedSettings);
    generation = new Generation(services, roster, snapshot, this);
    generation.scheduler().inherit(legacy);
    legacy = Scheduler.Legacy.NONE;
    generation.start(agreedSettings);
  }

  private void follow(long itsGeneration, ClusterMember leader) {
    if (membership.isNew(itsGeneration) && !hasRetired()) {
      if (isInside()) {
        becomeOutsider("generation " + itsGeneration + " has begun without it");
      }
      joiner.follow(itsGeneration, leader);
    }
  }

  /**
   * Handles a request to join. This worker may have won that generation without knowing it yet, so
   * it denies being the leader only when it is sure.
   */
  private void joined(PeerMessage.Join join) {
    if (isElectIn(join.generation()) || isIn(join.generation())) {
      sharedLog.ifProven(join, () -> admit(join));
    } else if (!membership.isNew(join.generation())
        || (joiner != null && joiner.declinesToLead())) {
      services
          .peerSender()
          .send(join.candidate().member(), new PeerMessage.NotLeading(join.generation()));
    }
  }

  /** The role may have changed while the joiner's proof was read. */
  private void admit(PeerMessage.Join join) {
    if (isElectIn(join.generation())) {
      leaderElect.joined(join);
    } else if (isIn(join.generation()) && join.eager()) {
      generation.applied(join.candidate());
    }
  }

  private boolean isElectIn(long number) {
    return leaderElect != null && leaderElect.generation() == number;
  }

  private boolean mayWarmUpIn(long itsGeneration) {
    return joiner != null && membership.hasAcceptedLog() && membership.isNew(itsGeneration);
  }

  private void warm(String leaderAddress, PeerMessage.WarmUp warm) {
    if (isIn(warm.generation())) {
      generation.memberRole().awaitCode(warm.code());
      BitSet others = (BitSet) warm.partitions().clone();
      others.or(generation.assignment().standby());
      services.localStore().want(generation.assignment().owned(), others);
      if (!warm.partitions().isEmpty()) {
        services.localStore().hurryOthers();
      }
    } else if (mayWarmUpIn(warm.generation())) {
      membership.heardOf(warm.generation());
      services.localStore().want(new BitSet(), warm.partitions());
      services.localStore().followIn(warm.generation(), warm.snapshot());
    } else {
      return;
    }
    long watermark = services.localStore().lowestWatermark(warm.partitions());
    Optional<ProgramCache.Loaded> next = services.programCache().get(warm.code());
    if (next.isPresent() && watermark >= 0) {
      long reached = Math.min(watermark, deployer.searchAhead(warm.code().hash(), warm.snapshot()));
      services
          .peerSender()
          .send(
              leaderAddress,
              new PeerMessage.WarmedUp(warm.generation(), warm.plan(), services.self(), reached));
    }
  }

  /** The leader of a deploy also leads the next generation, and must then know whom to ask. */
  private void deployAskedFor(String from, PeerMessage.Deploy request) {
    approvals.put(
        request.code().hash(),
        new SwitchApproval(services.clock(), services.peerSender(), from, request));
    generation.receive(request);
  }

  private void becomeOutsider(String why) {
    services.telemetry().notice(LifecycleEvent.LEFT_GENERATION, why);
    if (leaderElect != null
        || (generation != null
            && generation.self() == BroadcastTree.LEADER
            && !generation.memberRole().isServing())) {
      membership.ledInVain();
    }
    retire();
    membership.exited();
    services.telemetry().pause().forget();
    seek();
  }

  /**
   * Starts looking for a leader. It stops fetching partitions, since an outsider is not told of new
   * snapshots, and the log may no longer have what it was reading.
   */
  private void seek() {
    asOutsider(Joiner::close);
    legacy = Scheduler.Legacy.NONE; // It would be out of date by its return.
    services.localStore().want(new BitSet(), new BitSet());
    services.localStore().resumeOthersSoon();
    joiner =
        new Joiner(
            services.self(),
            services.settings().current().membership(),
            services.clock(),
            services.telemetry(),
            services.newJobs(),
            services.ports().platform(),
            services.ports().log(),
            services.peerSender(),
            membership,
            services.localStore(),
            services.programCache(),
            this::won);
  }

  private void endRole() {
    asOutsider(Joiner::close);
    if (leaderElect != null) {
      leaderElect.abandon();
    }
    if (generation != null) {
      legacy = generation.scheduler().legacy();
      generation.close();
      services.admission().generationEnded();
      ended.accept(generation);
    }
    joiner = null;
    leaderElect = null;
    generation = null;
    approvals.clear();
  }

  private void asOutsider(Consumer<Joiner> action) {
    if (joiner != null) {
      action.accept(joiner);
    }
  }
}
