package baton.engine.cluster;

import baton.engine.batch.Batch;
import baton.engine.cluster.batching.BatchQueue;
import baton.engine.cluster.batching.InputAppender;
import baton.engine.cluster.code.ProgramCache;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.pending.OverdueWork;
import baton.engine.cluster.pending.PendingDispatcher;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.quarantine.QuarantineView;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.snapshot.BaseWriter;
import baton.engine.cluster.snapshot.DeltaWriter;
import baton.engine.cluster.snapshot.ReportAggregator;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.LeaderClock;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.Timeouts;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.Links;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.cluster.wire.Message;
import baton.engine.schedule.Scheduler;
import java.util.List;
import java.util.Optional;

/**
 * What every member of a generation does, the leader included: it restores its partitions, runs the
 * batches that the leader opens, and writes its part of each snapshot.
 */
final class MemberRole {
  /**
   * New standbys and bases wait for the backlog of a recovery to clear, but no longer than this.
   */
  private static final long BACKLOG_TIMEOUT_MILLIS = 8_000;

  /** How many times {@code maxUncutBytes} a replay lets the changes in memory grow to. */
  private static final int FULL_FACTOR = 4;

  private final WorkerServices services;
  private final Settings settings;
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final MemberChannel channel;
  private final Scheduler.Callbacks schedulerCallbacks;
  private final Snapshot firstSnapshot;
  private final BatchQueue batchQueue;
  private final InputAppender appender;
  private final ReportAggregator reports;
  private final DeltaWriter deltaWriter;
  private final BaseWriter baseWriter;
  private final QuarantineView quarantine;
  private final LeaderClock leaderClock;
  private ProgramCache.Loaded code;
  private Scheduler scheduler;
  private Optional<PendingDispatcher> dispatcher = Optional.empty();
  private Snapshot latestSnapshot;
  private boolean going;
  private boolean serving;
  private long servingSince;

  MemberRole(
      WorkerServices services,
      Jobs jobs,
      MemberChannel channel,
      Scheduler.Callbacks schedulerCallbacks,
      Snapshot snapshot) {
    this.services = services;
    this.channel = channel;
    this.schedulerCallbacks = schedulerCallbacks;
    settings = services.settings().current();
    clock = services.clock();
    telemetry = services.telemetry();
    firstSnapshot = snapshot;
    latestSnapshot = snapshot;
    quarantine =
        new QuarantineView(
            channel,
            services.admission(),
            services.crashes(),
            call -> code.program().workflowOf(call));
    leaderClock = new LeaderClock(clock);
    appender =
        new InputAppender(
            settings.batches(), clock, telemetry, services.ports().log(), jobs, channel);
    batchQueue =
        new BatchQueue(
            settings.tuning().budgetBytes(),
            clock,
            telemetry,
            services.ports().platform(),
            services.ports().log(),
            jobs,
            channel,
            services.admission(),
            appender);
    reports =
        new ReportAggregator(
            settings.membership(), clock, channel, () -> code.program().storedKinds());
    deltaWriter =
        new DeltaWriter(
            Timeouts.snapshotPeriodMillis(settings, channel.roster().size()),
            clock,
            telemetry,
            services.ports().platform(),
            services.ports().log(),
            services.ports().disk(),
            jobs,
            channel,
            services.localStore(),
            reports);
    baseWriter =
        new BaseWriter(
            settings.snapshots(),
            clock,
            services.ports().log(),
            services.ports().disk(),
            jobs,
            channel,
            services.localStore(),
            reports);
  }

  BatchQueue batchQueue() {
    return batchQueue;
  }

  QuarantineView quarantine() {
    return quarantine;
  }

  Optional<Scheduler> scheduler() {
    return Optional.ofNullable(scheduler);
  }

  /** Empty until every member has restored its partitions and loaded this code. */
  Optional<ProgramCache.Loaded> runningCode() {
    return going ? Optional.of(code) : Optional.empty();
  }

  List<OverdueWork> overdue(int limit) {
    return dispatcher.map(running -> running.oldest(limit)).orElse(List.of());
  }

  Snapshot latestSnapshot() {
    return latestSnapshot;
  }

  boolean isServing() {
    return serving;
  }

  boolean hasTimersOrEffects() {
    return dispatcher.isPresent();
  }

  boolean needsSnapshot() {
    return scheduler.uncutBytes() > settings.snapshots().maxUncutBytes();
  }

  boolean isFullOfChanges() {
    return scheduler.unstoredBytes() / FULL_FACTOR > settings.snapshots().maxUncutBytes();
  }

  boolean isDiskBehind() {
    return deltaWriter.awaitsDisk();
  }

  void tick(Links.Trouble trouble) {
    if (serving
        && (!services.admission().hasBacklog()
            || clock.now() - servingSince >= BACKLOG_TIMEOUT_MILLIS)) {
      services.localStore().resumeOthersSoon();
    }
    if (serving) {
      quarantine.tick(clock.now() - servingSince);
      scheduler.allowHeavyRequests(quarantine.allowsHeavyRequests());
    }
    dispatcher.ifPresent(PendingDispatcher::tick);
    appender.tick();
    deltaWriter.tick();
    if (!services.localStore().areOthersSuspended()) {
      baseWriter.tick(); // A base that the last generation left unfinished starts again at once.
    }
    reports.blameLaggards(trouble);
  }

  void close() {
    scheduler().ifPresent(Scheduler::discard);
    dispatcher.ifPresent(PendingDispatcher::close);
    baseWriter.close();
    quarantine.close();
  }

  void flush() {
    dispatcher.ifPresent(PendingDispatcher::flush);
    batchQueue.wantIfNeeded();
  }

  /** Called when the disk has applied more of a snapshot, or a program has been loaded. */
  void progressed() {
    if (scheduler == null) {
      reportIfRestored();
    } else {
      deltaWriter.diskProgressed();
    }
  }

  /**
   * Handles a message. If it is a broadcast, the caller has already forwarded it to the children.
   */
  void receive(int from, Message message) {
    switch (message) {
      case Message.Packet(byte[] bytes) -> scheduler.receive(bytes);
      case Message.BatchWanted(long afterNumber) -> batchQueue.want(afterNumber);
      case Message.OpenBatch open -> {
        leaderClock.heard(open.timeMillis());
        batchQueue.open(open);
      }
      case Message.Clock(long millis) -> leaderClock.heard(millis);
      case Message.InputPart inputPart -> appender.collect(inputPart);
      case Message.Logged logged -> channel.sendUp(logged);
      case Message.Crashed crashed -> channel.sendUp(crashed);
      case Message.Release release -> channel.sendUp(release);
      case Message.Quarantined quarantined -> quarantine.changed(quarantined.holds());
      case Message.Durable(long position) -> batchQueue.durable(position);
      case Message.Replay replay -> batchQueue.replay(replay);
      case Message.StartBatches() -> go();
      case Message.StartServing(Batch first) -> batchQueue.between(() -> serve(first));
      case Message.CutSnapshot(long number) ->
          batchQueue.cut(() -> deltaWriter.cut(scheduler, number));
      case Message.SnapshotCommitted(Snapshot snapshot) -> {
        latestSnapshot = snapshot;
        services.localStore().follow(snapshot);
        progressed();
      }
      case Message.WriteBase base -> baseWriter.write(base.number(), base.partitions());
      case Message.ProbeLog _, Message.Dismiss _, Message.Leaving _ ->
          throw new IllegalStateException("not a duty: " + message);
      case Message.Report report -> reports.add(from, report);
    }
  }

  private void reportIfRestored() {
    Roster roster = channel.roster();
    Optional<ProgramCache.Loaded> loaded = services.programCache().get(roster.code());
    long watermark =
        services.localStore().lowestWatermark(roster.assignments().get(channel.self()).owned());
    if (loaded.isPresent() && watermark >= firstSnapshot.number()) {
      services.localStore().checkNotBeyond(firstSnapshot);
      services.localStore().heardOf(roster.code());
      code = loaded.get();
      scheduler =
          new Scheduler(
              settings.tuning(),
              code.program(),
              roster.placement(),
              channel.self(),
              services.ports().disk(),
              firstSnapshot.fingerprintKey(),
              schedulerCallbacks);
      services.admission().codeChanged(code.program().catalogue());
      services.programListener().programChanged(code.program(), roster.code());
      reports.add(
          channel.self(),
          new Message.Report(Message.Task.RESTORE, firstSnapshot.number(), List.of()));
    }
  }

  private void go() {
    going = true;
    quarantine.reportsLogged();
    batchQueue.go(scheduler);
  }

  private void serve(Batch first) {
    scheduler.serve(first, services.admission().maxSubBatchSize());
    scheduler.allowHeavyRequests(quarantine.allowsHeavyRequests());
    dispatcher =
        PendingDispatcher.start(
            settings.process().maxEffectsInFlight(),
            clock,
            telemetry,
            services.deferred(),
            services.ports().platform(),
            services.admission(),
            batchQueue,
            leaderClock,
            scheduler,
            code.program(),
            channel.roster().assignments().get(channel.self()).owned(),
            first.firstPosition());
    serving = true;
    services.membership().served();
    servingSince = clock.now();
    telemetry.notice(LifecycleEvent.SERVING, "in generation " + channel.roster().generation());
  }
}
