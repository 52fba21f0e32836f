package baton.engine.cluster;

import baton.engine.cluster.control.Acknowledgment;
import baton.engine.cluster.control.AgreedSettings;
import baton.engine.cluster.control.Checkpoint;
import baton.engine.cluster.control.PartitionAssignment;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.health.HealthMonitor;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.layout.JoinCandidate;
import baton.engine.cluster.membership.FailoverHandler;
import baton.engine.cluster.membership.LeaderElect.InitialState;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.scheduling.Ready;
import baton.engine.cluster.scheduling.SchedulerContext;
import baton.engine.cluster.serving.Scheduler;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.storage.HeldDelta;
import baton.engine.cluster.support.ClusterClock;
import baton.engine.cluster.support.DeferredEvents;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.Timeouts;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.Links;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.cluster.wire.Message;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.cluster.wire.RoundTrips;
import baton.engine.run.VisitFailure;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * This worker's state as a member of one generation, which is a period with fixed members,
 * placement and code (elsewhere called an epoch or a view). It builds the generation's parts, and
 * routes ticks and messages to them. When the generation ends all of them are discarded together,
 * so nothing from an old generation can affect a new one.
 */
final class Generation implements MemberChannel {
  private final WorkerServices services;
  private final Settings settings;
  private final WorkerClock clock;
  private final DeferredEvents deferred;
  private final Platform platform;
  private final Roster roster;
  private final int self;
  private final BroadcastTree tree;
  private final List<Integer> children;
  private final Jobs jobs;
  private final FailoverHandler failover;
  private final Links links;
  private final Scheduler scheduler;
  private final MemberRole memberRole;
  private final HealthMonitor monitor;
  private final ClusterClock clusterClock;
  private final Periodic latencyPings;
  private final Periodic pathChecks;

  /** The children that have shown that they got the roster. */
  private final BitSet enteredChildren = new BitSet();

  private final long enteredAt;

  /** Null on every worker but the leader. */
  private LeaderRole leaderRole;

  private long committedPosition;
  private boolean hadAskedLeader;
  private boolean closed;

  Generation(
      WorkerServices services,
      Roster roster,
      Snapshot snapshot,
      FailoverHandler.Outcomes outcomes) {
    this.services = services;
    this.roster = roster;
    settings = services.settings().current();
    clock = services.clock();
    deferred = services.deferred();
    platform = services.ports().platform();
    platform.receivers().adopt(roster.providers());
    Telemetry telemetry = services.telemetry();
    self = roster.indexOf(services.self());
    latencyPings = new Periodic(clock);
    pathChecks = new Periodic(clock);
    enteredAt = clock.now();
    tree = new BroadcastTree(roster.size());
    children = tree.childrenOf(self);
    jobs = services.newJobs().get();
    failover =
        new FailoverHandler(
            services.self(),
            settings.membership(),
            settings.tuning().maxWorkersWithoutHubs(),
            clock,
            telemetry,
            services.ports().log(),
            services.peerSender(),
            jobs,
            services.membership(),
            roster,
            () -> memberRole().latestSnapshot(),
            failed -> leaderRole == null ? 0 : leaderRole.drainWithout(failed),
            outcomes);
    links =
        new Links(
            settings.membership(),
            clock,
            telemetry,
            platform,
            services.peerSender(),
            roster,
            self,
            services.membership().silenceLimit(),
            this::timeForChildren,
            failover);
    scheduler =
        new Scheduler(
            new SchedulerContext(
                settings,
                clock,
                telemetry,
                deferred,
                services.ports(),
                jobs,
                this,
                services.admission(),
                snapshot,
                this::handle),
            services.crashes().suspectTypes());
    memberRole = new MemberRole(services, jobs, this, scheduler, snapshot);
    clusterClock = services.clusterClock();
    clusterClock.generationBegan(roster.size());
    monitor =
        new HealthMonitor(
            settings.membership(),
            clock,
            clusterClock,
            platform,
            services.ports().log(),
            services.peerSender(),
            jobs,
            this);
  }

  void start(AgreedSettings agreedSettings) {
    services
        .peerSender()
        .sendToOthers(
            children.stream().map(roster::member).toList(),
            new PeerMessage.EnterGeneration(roster, agreedSettings, memberRole.latestSnapshot()));
    services.admission().generationBegan(settings.admission(), roster.size());
    services.localStore().suspendOthers();
    services.localStore().heardOf(roster);
    services.localStore().want(assignment().owned(), assignment().standby());
    services.localStore().followIn(roster.generation(), memberRole.latestSnapshot());
    failover.watch(links, tree);
    monitor.report();
    memberRole.quarantine().start();
    memberRole.restore();
  }

  void lead(InitialState initialState) {
    leaderRole = new LeaderRole(services, jobs, this, scheduler, initialState, clusterClock);
  }

  void close() {
    closed = true;
    jobs.close();
    asLeader(leader -> leader.controlLog().close());
    memberRole.close();
  }

  Scheduler scheduler() {
    return scheduler;
  }

  MemberRole memberRole() {
    return memberRole;
  }

  PartitionAssignment assignment() {
    return roster.assignments().get(self);
  }

  /**
   * A resting worker refuses calls only in a busy cluster. A quiet one may have clients that know
   * no other worker, and a slow answer is better for them than none.
   */
  boolean turnsClientsAway() {
    return assignment().isResting() && services.membership().silenceLimit().hasLatelyBeenBusy();
  }

  boolean isServing() {
    return !closed && memberRole.isServing() && !failover.isTroubled();
  }

  /** An outsider claims the next generation once its probe has gone unanswered for that long. */
  private boolean mayBeDeposed() {
    return leaderRole != null
        && leaderRole
            .controlLog()
            .mayHaveIgnoredProbeFor(
                Timeouts.of(settings.membership(), roster.size()).timeoutMillis());
  }

  void tick() {
    jobs.tick();
    noteProgress();
    if (isReplayAdvancing()) {
      links.forgetRoundTrips();
    }
    if (isReplayAdvancing() || isServing()) {
      pingEnoughPeers();
    }
    checkAwaitedPaths();
    links.tick();
    memberRole.effectPermits().tick(isServing() && !mayBeDeposed());
    memberRole.tick(failover);
    monitor.tick(
        memberRole.isDiskBehind(),
        logTroubleMillis() > 0,
        memberRole.stalledPercent(),
        services.membership().rests().hasRestedEnough());
    asLeader(leader -> leader.tick(monitor, isReplayAdvancing()));
    if (leaderRole != null && memberRole.isServing()) {
      clusterClock.tick();
    }
    if (memberRole.hasTimersOrEffects()) {
      asLeader(LeaderRole::announceTimeIfDue);
    }
    if (leaderRole != null && leaderRole.controlLog().hasEnded()) {
      failover.broken("the log has ended this generation");
    }
    if (logTroubleMillis() > settings.membership().logTimeoutMillis()) {
      failover.suspect(self, LifecycleEvent.CUT_OFF_FROM_LOG);
    }
    failover.tick();
  }

  void receive(PeerMessage.InGeneration peerMessage) {
    switch (peerMessage) {
      case PeerMessage.Numbered numbered -> {
        if (links.accept(numbered)) {
          handle(numbered.from(), numbered.message());
        }
      }
      case PeerMessage.Relayed relayed ->
          links.relayed(relayed).ifPresent(next -> handle(next.from(), next.message()));
      case PeerMessage.RelayProbe _, PeerMessage.RelayProbeReply _ -> {}
      case PeerMessage.Ping ping -> {
        links.pinged(ping);
        if (ping.clusterMillis() != 0) {
          clusterClock.announced(ping.clusterMillis());
        }
      }
      case PeerMessage.Received blobRef -> links.confirmed(blobRef);
      case PeerMessage.Missing missing -> links.missed(missing);
      case PeerMessage.NotAMember(_, int worker) when worker == BroadcastTree.LEADER ->
          failover.suspect(worker, LifecycleEvent.LEADER_MOVED_ON);
      case PeerMessage.NotAMember(_, int worker)
          when children.contains(worker) && !enteredChildren.get(worker) ->
          failover.lost(worker, roster.member(worker).name() + " did not get the roster");
      case PeerMessage.NotAMember(_, int worker) -> failover.movedOn(worker);
      case PeerMessage.Suspect report -> asLeader(_ -> failover.told(report));
      case PeerMessage.HealthUpdate healthUpdate -> {
        enteredChildren.set(healthUpdate.from());
        monitor.told(healthUpdate.health());
        clusterClock.heard(
            new ClusterClock.Reading(healthUpdate.from(), healthUpdate.wallMillis()));
        healthUpdate.clocksBelow().forEach(clusterClock::heard);
      }
      case PeerMessage.StandbyDelta copy -> services.localStore().hold(heldFormOf(copy));
      case PeerMessage.Purge(_, long number) -> asLeader(leader -> leader.purgeBefore(number));
      case PeerMessage.Leave(_, int from) ->
          asLeader(
              leader -> {
                if (leader.reconfigurator().leaving(from)) {
                  send(self, new Message.Leaving(from));
                }
              });
      case PeerMessage.Deploy request ->
          asLeader(leader -> leader.reconfigurator().deploy(request));
      case PeerMessage.RaiseVersion _ -> asLeader(leader -> leader.reconfigurator().raiseVersion());
      case PeerMessage.ChangeProvider change ->
          asLeader(leader -> leader.reconfigurator().changeProvider(change));
      case PeerMessage.WarmedUp report -> asLeader(leader -> leader.warmed(report));
      case PeerMessage.Handover(_, Roster plan) -> failover.takeOver(plan);
      case PeerMessage.DiskQuery(long generation, int from) -> {
        if (!services.localStore().isOpening()) {
          BitSet onDisk = services.localStore().recoverable();
          services
              .peerSender()
              .send(roster.member(from), new PeerMessage.OnDisk(generation, self, onDisk));
        }
      }
      case PeerMessage.OnDisk onDisk -> {
        failover.told(onDisk);
        asLeader(leader -> leader.told(onDisk));
      }
    }
  }

  void renewLog(long[] ends, boolean needsBase) {
    asLeader(leader -> leader.renewLog(ends, needsBase));
  }

  void startFeedAt(Checkpoint start) {
    asLeader(leader -> leader.startFeedAt(start));
  }

  void answered(PeerMessage.Pong pong) {
    links.answered(pong);
    services.crashes().heard(pong.incarnation(), pong.stuck());
    monitor.answered(pong);
    memberRole.noteRoundTrip(pong.roundTripMicros());
    failover.claimIfSupported();
  }

  void applied(JoinCandidate pendingJoin) {
    asLeader(leader -> leader.reconfigurator().applied(pendingJoin));
  }

  void refused(String address) {
    for (int worker = 0; worker < roster.size(); worker++) {
      if (worker != self && roster.member(worker).address().equals(address)) {
        failover.suspect(worker, LifecycleEvent.SUSPECTED_GONE);
      }
    }
  }

  @Override
  public Roster roster() {
    return roster;
  }

  @Override
  public BroadcastTree tree() {
    return tree;
  }

  @Override
  public int self() {
    return self;
  }

  @Override
  public List<Integer> children() {
    return children;
  }

  @Override
  public void send(int worker, Message message) {
    if (worker == self) {
      defer(() -> handle(self, message));
    } else {
      links.send(worker, message);
    }
  }

  @Override
  public void sendUp(Message.Upward message) {
    if (self == BroadcastTree.LEADER) {
      defer(() -> leaderRole.receive(message));
    } else {
      if (!children.isEmpty() && !memberRole.isServing()) {
        monitor.report(); // So that the leader has this row's clocks for its first batch.
      }
      links.send(tree.parentOf(self), message);
    }
  }

  private void handle(Ready ready) {
    switch (ready) {
      case Ready.Serving serving -> memberRole.serve(serving);
      case Ready.Answered answered -> {
        services.admission().answer(answered.answers());
        answered.logs().forEach(platform::logged);
        services.telemetry().pause().answered(services.admission().queuedCount() > 0);
      }
      case Ready.Acknowledged(Acknowledgment latest) -> services.replyGate().heardOf(latest);
      case Ready.Cut cut -> memberRole.cut(cut);
      case Ready.Time(long millis) -> heardTime(millis);
      case Ready.Ran() -> leaderRole.ran();
      case Ready.Committed() -> {
        leaderRole.committed();
        failover.claimIfSupported();
      }
      case Ready.Failed(VisitFailure failure) -> {
        services.crashes().failed(failure, roster.generation());
        defer(() -> failover.broken(failure.getMessage()));
      }
    }
  }

  private void noteProgress() {
    long position = scheduler.progress().committedPosition();
    boolean isIdle = services.admission().heldCount() == 0;
    if (isIdle && isServing()) {
      services.telemetry().pause().answered(/* hasBacklog= */ false);
    }
    if (isIdle || position > committedPosition) {
      services.telemetry().pause().moved();
    }
    committedPosition = position;
    services.membership().silenceLimit().tick(settings.membership(), clock.now(), position);
  }

  /** Every member must know the time even while no batch is placed, since any may lead next. */
  private long timeForChildren() {
    if (!memberRole.isServing()) {
      return 0;
    }
    return self == BroadcastTree.LEADER ? clusterClock.millis() : clusterClock.announcedMillis();
  }

  private void heardTime(long millis) {
    memberRole.heardTime(millis);
    if (self != BroadcastTree.LEADER) {
      clusterClock.announced(millis);
    }
  }

  private void handle(int from, Message message) {
    if (message instanceof Message.Broadcast) {
      children.forEach(child -> links.send(child, message));
    }
    switch (message) {
      case Message.Packet packet -> scheduler.receive(from, packet);
      case Message.Clock(long millis) -> heardTime(millis);
      case Message.ProbeLog() -> monitor.probeLog();
      case Message.Dismiss(List<Integer> workers, LifecycleEvent why) ->
          failover.dismissed(workers, why);
      case Message.Leaving(int worker) -> services.crashes().leaving(roster.member(worker));
      default -> memberRole.receive(from, message);
    }
    if (message instanceof Message.SnapshotCommitted) {
      asLeader(LeaderRole::snapshotCommitted);
    }
  }

  /**
   * Nobody is blamed for pauses meanwhile. One worker may run all of a replay while the others
   * idle, so its collector makes it look slow, and its successor would only start again.
   */
  private boolean isReplayAdvancing() {
    return !memberRole.isServing() && clock.now() < scheduler.progress().replayStuckAt();
  }

  /**
   * In a replay or under light traffic it may speak to only one worker, and could not tell which of
   * the two is distant.
   */
  private void pingEnoughPeers() {
    if (latencyPings.isDue(Timeouts.of(settings.membership(), roster.size()).heartbeatMillis())) {
      tree.neighboursOf(self).stream().limit(RoundTrips.ENOUGH_PEERS).forEach(links::pingOnce);
    }
  }

  /**
   * Whoever waits for a peer watches it. Plans and requests go straight between the leader and any
   * member, and in a large cluster nothing else uses most of those paths.
   */
  private void checkAwaitedPaths() {
    if (!pathChecks.isDue(Timeouts.of(settings.membership(), roster.size()).silenceMillis())) {
      return;
    }
    boolean hasAskedLeader = services.peerSender().takeHasAskedLeader();
    if (leaderRole != null) {
      leaderRole.reconfigurator().awaitedMembers().stream()
          .filter(worker -> worker != self)
          .forEach(links::check);
    } else if (hasAskedLeader && hadAskedLeader) {
      links.check(BroadcastTree.LEADER);
    }
    hadAskedLeader = hasAskedLeader;
  }

  private long logTroubleMillis() {
    long shared =
        Math.max(
            services.localStore().awaitedTroubleMillis(), services.programCache().troubleMillis());
    long own =
        Math.max(
            jobs.troubleMillis(), leaderRole == null ? 0 : leaderRole.controlLog().troubleMillis());
    // Trouble from before this generation would end it at once, and the next, without a pause.
    return Math.min(Math.max(shared, own), clock.now() - enteredAt);
  }

  static HeldDelta heldFormOf(PeerMessage.StandbyDelta copy) {
    return new HeldDelta(
        copy.generation(), copy.number(), copy.partitions(), copy.chunks(), copy.storedKinds());
  }

  private void asLeader(Consumer<LeaderRole> action) {
    if (leaderRole != null) {
      action.accept(leaderRole);
    }
  }

  private void defer(Runnable event) {
    deferred.add(
        () -> {
          if (!closed) {
            event.run();
          }
        });
  }
}
