package baton.engine.cluster;

import baton.engine.cluster.control.Checkpoint;
import baton.engine.cluster.control.ControlLogWriter;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.StreamOffsets;
import baton.engine.cluster.health.HealthMonitor;
import baton.engine.cluster.health.StandbyCoverage;
import baton.engine.cluster.health.StragglerDetector;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.layout.PlacementPlanner;
import baton.engine.cluster.membership.LeaderElect.InitialState;
import baton.engine.cluster.membership.Reconfigurator;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.quarantine.QuarantineCoordinator;
import baton.engine.cluster.scheduling.OrderProgress;
import baton.engine.cluster.serving.Ordering;
import baton.engine.cluster.serving.Scheduler;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.snapshot.SnapshotCoordinator;
import baton.engine.cluster.storage.LossWatch;
import baton.engine.cluster.storage.ReferenceCheck;
import baton.engine.cluster.support.ClusterClock;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.Timeouts;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.cluster.wire.Message;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.cluster.wire.PeerSender;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What the leader, which is worker zero, does besides being a member: it orders requests, takes
 * snapshots, writes the control log and plans changes of membership. It broadcasts by sending to
 * itself, since it is the root of the {@link BroadcastTree}.
 */
final class LeaderRole {
  private final Settings settings;
  private final WorkerClock clock;
  private final PeerSender peerSender;
  private final MemberChannel channel;
  private final ControlLogWriter controlLog;
  private final Ordering ordering;
  private final LargestWorkerWait largestWorkerWait;
  private final SnapshotCoordinator snapshotCoordinator;
  private final QuarantineCoordinator quarantine;
  private final Reconfigurator reconfigurator;
  private final StandbyCoverage coverage;
  private final StragglerDetector stragglerDetector;
  private final Periodic handover;
  private final ClusterClock clusterClock;
  private final Periodic announcement;
  private final LossWatch lossWatch;

  private final long firstPosition;
  private boolean going;
  private long goingSince;

  /** It stays set, since a generation that has drained never serves again. */
  private boolean isStopping;

  LeaderRole(
      WorkerServices services,
      Jobs jobs,
      MemberChannel channel,
      Scheduler scheduler,
      InitialState initialState,
      ClusterClock clusterClock) {
    settings = services.settings().current();
    clock = services.clock();
    Telemetry telemetry = services.telemetry();
    peerSender = services.peerSender();
    this.channel = channel;
    controlLog = initialState.controlLog();
    firstPosition = initialState.snapshot().position();
    ReferenceCheck references = new ReferenceCheck(services.ports().log(), initialState.logState());
    lossWatch = new LossWatch(clock, jobs, services.ports().log(), references);
    StreamOffsets streamOffsets = new StreamOffsets(initialState.snapshot());
    ordering = scheduler.lead(controlLog, streamOffsets, initialState.logState(), clusterClock);
    quarantine =
        new QuarantineCoordinator(
            telemetry, channel, controlLog, initialState.logState().quarantine());
    snapshotCoordinator =
        new SnapshotCoordinator(
            settings.snapshots(),
            services.settings().proposed(),
            Timeouts.snapshotPeriodMillis(settings, channel.roster().size()),
            clock,
            clusterClock,
            telemetry,
            services.ports().log(),
            jobs,
            channel,
            controlLog,
            streamOffsets,
            references,
            ordering,
            quarantine::latest,
            initialState.snapshot(),
            initialState.logState().unfinishedBase());
    largestWorkerWait = new LargestWorkerWait(ordering, settings.membership().expectedWorkers());
    reconfigurator =
        new Reconfigurator(
            services.self(),
            settings.membership(),
            clock,
            telemetry,
            peerSender,
            services.membership().joinBans(),
            services.membership()::isReturnToABusyCluster,
            initialState.roster());
    coverage =
        new StandbyCoverage(
            peerSender, channel.roster(), () -> going && snapshotCoordinator.latest().number() > 0);
    stragglerDetector =
        new StragglerDetector(
            settings.membership(),
            clock,
            telemetry,
            channel,
            services.membership().dismissals(),
            services.membership().handovers(),
            services.membership().silenceLimit()::hasLatelyBeenBusy,
            coverage,
            reconfigurator);
    handover = new Periodic(clock);
    this.clusterClock = clusterClock;
    clusterClock.leadFrom(ordering.firstTimeMillis());
    announcement = new Periodic(clock);
  }

  ControlLogWriter controlLog() {
    return controlLog;
  }

  Reconfigurator reconfigurator() {
    return reconfigurator;
  }

  void receive(Message.Upward message) {
    switch (message) {
      case Message.Crashed crashed -> quarantine.crashed(crashed.crash());
      case Message.Release release -> quarantine.release(release.requestId());
      case Message.Report report -> {
        switch (report.task()) {
          case RESTORE -> quarantine.onceCommitted(this::go);
          case DELTA ->
              snapshotCoordinator.deltaWritten(
                  report.parts(), report.lastingBytes(), report.storedKinds());
          case BASE -> snapshotCoordinator.sliceWritten(report.parts());
          case LAYER ->
              snapshotCoordinator.layerWritten(
                  report.number(), report.parts(), report.lastingBytes());
        }
      }
    }
  }

  void told(PeerMessage.OnDisk answer) {
    reconfigurator.told(answer);
    coverage.told(answer);
  }

  void warmed(PeerMessage.WarmedUp report) {
    reconfigurator.warmed(report, snapshotCoordinator.latest());
    drainForPlan();
  }

  void purgeBefore(long number) {
    snapshotCoordinator.purgeBefore(number);
  }

  void renewLog(long[] ends, boolean needsBase) {
    snapshotCoordinator.renewLog(ends, needsBase);
  }

  void startFeedAt(Checkpoint start) {
    snapshotCoordinator.startFeedAt(start);
  }

  /** See {@link Ordering#drainWithout}. */
  long drainWithout(Set<Integer> failed) {
    return ordering.drainWithout(failed);
  }

  void ran() {
    snapshotCoordinator.cutIfDue();
  }

  void committed() {
    snapshotCoordinator.advance();
  }

  void tick(HealthMonitor monitor, boolean isReplayAdvancing) {
    controlLog.tick();
    lossWatch.tick(snapshotCoordinator.latest());
    OrderProgress progress = ordering.progress();
    stragglerDetector.dismissStalled(monitor, reconfigurator.hasPendingJoins());
    stragglerDetector.noteBatches(
        !going || progress.hasUncommitted(), progress.committedPosition());
    stragglerDetector.tick(monitor, snapshotCoordinator.isLate(), isReplayAdvancing);
    isStopping |= going && reconfigurator.isClusterStopping();
    if (ordering.needsLargerWorker()) {
      reconfigurator.planWithAnyJoiner().ifPresent(this::handOver);
    } else if (isStopping) {
      drainToStop();
    } else if (going) {
      snapshotCoordinator.tick();
      quarantine.tick(clock.now() - goingSince);
      largestWorkerWait.tick(channel.roster(), clock.now() - goingSince, reconfigurator::renew);
      if (!stragglerDetector.slowMembers().isEmpty()) {
        reconfigurator.shed(stragglerDetector.slowMembers(), snapshotCoordinator.latest());
      }
      reconfigurator.tick(
          snapshotCoordinator.latest(), ordering.progress().ranPosition() - firstPosition);
      reconfigurator
          .takeChangedGains()
          .ifPresent(gains -> channel.send(BroadcastTree.LEADER, gains));
      drainForPlan();
    } else {
      reconfigurator.planWhileRestoring().ifPresent(this::handOver);
    }
  }

  void announceTimeIfDue() {
    Timeouts timeouts = Timeouts.of(settings.membership(), channel.roster().size());
    if (announcement.isDue(timeouts.healthUpdateMillis())) {
      channel.send(BroadcastTree.LEADER, new Message.Clock(clusterClock.millis()));
    }
  }

  void snapshotCommitted() {
    reconfigurator.tellJoiners(snapshotCoordinator.latest());
    drainForPlan();
    snapshotCoordinator.cutIfDue();
  }

  /**
   * Requests go on until just after a quick snapshot, so that they wait only for a small one. But
   * no snapshot is quick beside a slow member, and a backlog grows until that has shed its work.
   */
  private void drainForPlan() {
    if (reconfigurator.readyPlan().isEmpty()
        || (!snapshotCoordinator.hurry()
            && stragglerDetector.slowMembers().isEmpty()
            && !ordering.progress().isAllInSnapshot())) {
      return;
    }
    Roster plan = reconfigurator.readyPlan().get();
    if (largestWorkerWait.prepareFor(plan)
        && drain()
        && handover.isDue(settings.membership().heartbeatMillis())) {
      handOver(plan);
    }
  }

  /** The next start may be on another JDK or release, so it is left nothing to replay. */
  private void drainToStop() {
    if (drain()) {
      List<Integer> all = IntStream.range(0, channel.roster().size()).boxed().toList();
      channel.send(BroadcastTree.LEADER, new Message.Dismiss(all, LifecycleEvent.ALL_LEAVING));
    }
  }

  /** Places no more batches, and returns whether a snapshot holds all that were. */
  private boolean drain() {
    ordering.drain();
    if (ordering.progress().isAllInSnapshot()) {
      return true;
    }
    snapshotCoordinator.cutNow();
    return false;
  }

  /** Where members cannot rest, the slow ones go instead, and the drain still spares a replay. */
  private void handOver(Roster plan) {
    if (!plan.restingMembers().isEmpty()
        && (plan.version() < ClusterVersion.V0_4_0 || !PlacementPlanner.allowsRest(plan.size()))) {
      stragglerDetector.dismissSlow();
      return;
    }
    peerSender.send(
        plan.member(BroadcastTree.LEADER),
        new PeerMessage.Handover(channel.roster().generation(), plan));
  }

  private void go() {
    going = true;
    goingSince = clock.now();
    channel.send(BroadcastTree.LEADER, new Message.StartBatches());
    ordering.serve();
  }
}
