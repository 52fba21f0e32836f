package baton.engine.cluster;

import baton.engine.cluster.batching.Sequencer;
import baton.engine.cluster.control.ControlLogWriter;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.StreamOffsets;
import baton.engine.cluster.health.HealthMonitor;
import baton.engine.cluster.health.StragglerDetector;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.membership.LeaderElect.InitialState;
import baton.engine.cluster.membership.Reconfigurator;
import baton.engine.cluster.quarantine.QuarantineCoordinator;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.snapshot.SnapshotCoordinator;
import baton.engine.cluster.support.ClusterClock;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.Timeouts;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.FrameSender;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.cluster.wire.Message;
import baton.engine.cluster.wire.WireFrame;
import baton.engine.schedule.BatchResult;

/**
 * What the leader, which is worker zero, does besides being a member: it opens batches, takes
 * snapshots, writes the control log and plans changes of membership. It broadcasts by sending to
 * itself, since it is the root of the {@link BroadcastTree}.
 */
final class LeaderRole {
  private final Settings settings;
  private final WorkerClock clock;
  private final FrameSender frameSender;
  private final MemberChannel channel;
  private final ControlLogWriter controlLog;
  private final Sequencer sequencer;
  private final SnapshotCoordinator snapshotCoordinator;
  private final QuarantineCoordinator quarantine;
  private final Reconfigurator reconfigurator;
  private final StragglerDetector stragglerDetector;
  private final Periodic handover;
  private final ClusterClock clusterClock;
  private final Periodic announcement;

  private final long firstPosition;
  private boolean going;
  private long goingSince;

  LeaderRole(
      WorkerServices services,
      Jobs jobs,
      MemberChannel channel,
      InitialState initialState,
      ClusterClock clusterClock) {
    settings = services.settings().current();
    clock = services.clock();
    Telemetry telemetry = services.telemetry();
    frameSender = services.frameSender();
    this.channel = channel;
    controlLog = initialState.controlLog();
    firstPosition = initialState.snapshot().position();
    StreamOffsets streamOffsets = new StreamOffsets(initialState.snapshot());
    sequencer =
        new Sequencer(
            settings.batches(),
            settings.limits(),
            clock,
            telemetry,
            services.ports().platform(),
            jobs,
            channel,
            controlLog,
            streamOffsets,
            initialState.snapshot(),
            initialState.logState(),
            clusterClock);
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
            sequencer,
            quarantine::latest,
            initialState.snapshot(),
            initialState.logState().unfinishedBase());
    reconfigurator =
        new Reconfigurator(
            services.self(),
            settings.membership(),
            clock,
            telemetry,
            frameSender,
            initialState.roster());
    stragglerDetector =
        new StragglerDetector(
            settings.membership(), clock, telemetry, channel, services.membership().dismissals());
    handover = new Periodic(clock);
    this.clusterClock = clusterClock;
    clusterClock.leadFrom(
        sequencer.firstServed().timeMillis(), settings.membership().expectedWorkers() > 1);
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
      case Message.BatchWanted(long afterNumber) -> sequencer.wanted(afterNumber);
      case Message.Logged logged -> sequencer.logged(logged, snapshotCoordinator::advance);
      case Message.Crashed crashed -> quarantine.crashed(crashed.crash());
      case Message.Release release -> quarantine.release(release.requestId());
      case Message.Report report -> {
        switch (report.task()) {
          case RESTORE -> quarantine.onceCommitted(this::go);
          case DELTA ->
              snapshotCoordinator.deltaWritten(
                  report.parts(), report.lastingBytes(), report.storedKinds());
          case BASE -> snapshotCoordinator.sliceWritten(report.parts());
        }
      }
    }
  }

  void warmed(WireFrame.WarmedUp report) {
    reconfigurator.warmed(report, snapshotCoordinator.latest());
    drainForPlan();
  }

  void purgeBefore(long number) {
    snapshotCoordinator.purgeBefore(number);
  }

  void renewLog(long[] ends, boolean needsBase) {
    snapshotCoordinator.renewLog(ends, needsBase);
  }

  void closing() {
    sequencer.closing();
  }

  void settled(BatchResult batchResult) {
    sequencer.settled(batchResult, snapshotCoordinator::advance);
    snapshotCoordinator.cutIfDue();
  }

  void tick(HealthMonitor monitor, boolean isReplayAdvancing) {
    controlLog.tick();
    stragglerDetector.noteBatches(
        !going || sequencer.hasUndurableBatches(), sequencer.durablePosition());
    stragglerDetector.tick(monitor, snapshotCoordinator.isLate(), isReplayAdvancing);
    if (going) {
      snapshotCoordinator.tick();
      quarantine.tick(clock.now() - goingSince);
      reconfigurator.tick(
          snapshotCoordinator.latest(), sequencer.settledPosition() - firstPosition);
      drainForPlan();
    }
  }

  void announceTimeIfDue() {
    Timeouts timeouts = Timeouts.of(settings.membership(), channel.roster().size());
    if (announcement.isDue(timeouts.healthUpdateMillis())) {
      channel.send(BroadcastTree.LEADER, new Message.Clock(clusterClock.millis()));
    }
  }

  void snapshotCommitted() {
    snapshotCoordinator.cutIfDue();
    drainForPlan();
  }

  private void drainForPlan() {
    if (reconfigurator.readyPlan().isEmpty()) {
      return;
    }
    Roster plan = reconfigurator.readyPlan().get();
    sequencer.allowBatches(false);
    if (!sequencer.isDrained()) {
      snapshotCoordinator.cutNow();
    } else if (handover.isDue(settings.membership().heartbeatMillis())) {
      frameSender.send(
          plan.member(BroadcastTree.LEADER),
          new WireFrame.Handover(channel.roster().generation(), plan));
    }
  }

  private void go() {
    going = true;
    goingSince = clock.now();
    channel.send(BroadcastTree.LEADER, new Message.StartBatches());
    channel.send(BroadcastTree.LEADER, new Message.StartServing(sequencer.firstServed()));
    sequencer.allowBatches(true);
  }
}
