package baton.engine.cluster;

import baton.engine.cluster.code.ProgramCache;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.KindSet;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.membership.FailoverHandler;
import baton.engine.cluster.pending.EffectBacklog;
import baton.engine.cluster.pending.EffectPermits;
import baton.engine.cluster.pending.OverdueWork;
import baton.engine.cluster.pending.PendingDispatcher;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.quarantine.QuarantineView;
import baton.engine.cluster.scheduling.Ready;
import baton.engine.cluster.serving.Scheduler;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.snapshot.BaseWriter;
import baton.engine.cluster.snapshot.CutReader;
import baton.engine.cluster.snapshot.DeltaWriter;
import baton.engine.cluster.snapshot.ReportAggregator;
import baton.engine.cluster.storage.HeldDelta;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.LeaderClock;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.Timeouts;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.cluster.wire.Message;
import baton.engine.state.Overlay;
import baton.engine.waits.PauseStage;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * What every member of a generation does, the leader included: it restores its partitions, starts
 * its scheduler, and writes its part of each snapshot.
 */
final class MemberRole {
  /**
   * New standbys and bases wait for the backlog of a recovery to clear, but no longer than this.
   */
  private static final long BACKLOG_TIMEOUT_MILLIS = 8_000;

  private final WorkerServices services;
  private final Settings settings;
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Jobs jobs;
  private final MemberChannel channel;
  private final Scheduler scheduler;
  private final Snapshot firstSnapshot;
  private final ReportAggregator reports;
  private final DeltaWriter deltaWriter;
  private final BaseWriter baseWriter;
  private final QuarantineView quarantine;
  private final LeaderClock leaderClock;
  private final EffectPermits effectPermits;
  private ProgramCache.Loaded code;

  /** Null unless this generation or its plan is waiting for this worker to load it. */
  private DeployedCode awaitedCode;

  private long codeAwaitedSince;
  private Optional<PendingDispatcher> dispatcher = Optional.empty();
  private Snapshot latestSnapshot;

  /** Those that other workers may have encoded in the changes that this one has taken over. */
  private KindSet takenKinds = KindSet.EMPTY;

  private boolean isReadingCut;
  private boolean going;
  private boolean serving;
  private long servingSince;

  MemberRole(
      WorkerServices services,
      Jobs jobs,
      MemberChannel channel,
      Scheduler scheduler,
      Snapshot snapshot) {
    this.services = services;
    this.jobs = jobs;
    this.channel = channel;
    this.scheduler = scheduler;
    settings = services.settings().current();
    clock = services.clock();
    telemetry = services.telemetry();
    firstSnapshot = snapshot;
    latestSnapshot = snapshot;
    awaitCode(channel.roster().code());
    quarantine =
        new QuarantineView(
            channel,
            services.admission(),
            services.crashes(),
            call -> code.program().workflowOf(call));
    leaderClock = new LeaderClock(clock);
    effectPermits = new EffectPermits(clock, channel, settings.membership().silenceMillis());
    reports = new ReportAggregator(settings.membership(), clock, channel, this::storedKinds);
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
            reports,
            scheduler);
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

  QuarantineView quarantine() {
    return quarantine;
  }

  /** Empty until every member has restored its partitions and loaded this code. */
  Optional<ProgramCache.Loaded> runningCode() {
    return going ? Optional.of(code) : Optional.empty();
  }

  void findOverdue(int limit, Consumer<List<OverdueWork>> answer) {
    dispatcher.ifPresentOrElse(
        running -> running.findOldest(limit, answer), () -> answer.accept(List.of()));
  }

  List<EffectBacklog> effectBacklogs() {
    return dispatcher.map(PendingDispatcher::backlogs).orElse(List.of());
  }

  EffectPermits effectPermits() {
    return effectPermits;
  }

  Snapshot latestSnapshot() {
    return latestSnapshot;
  }

  boolean isServing() {
    return serving;
  }

  /** Until it has its partitions and the code, every other member waits for it. */
  boolean isRestoring() {
    return code == null;
  }

  boolean hasTimersOrEffects() {
    return dispatcher.isPresent();
  }

  boolean isDiskBehind() {
    return deltaWriter.awaitsDisk();
  }

  void awaitCode(DeployedCode next) {
    if (!next.equals(awaitedCode)) {
      awaitedCode = next;
      codeAwaitedSince = clock.now();
    }
  }

  /** A load of the code is one long step, so it has the limit of a thread that is stuck. */
  long stalledPercent() {
    long loadingMillis = awaitedCode == null ? 0 : clock.now() - codeAwaitedSince;
    return Math.max(
        100 * services.localStore().stalledMillis() / settings.membership().slownessMillis(),
        100 * loadingMillis / settings.membership().stuckMillis());
  }

  void tick(FailoverHandler failover) {
    // A leader of 0.3.0 admits nobody during a replay, and so not the worker that could finish it.
    if (scheduler.isReplayOutgrown()
        && channel.roster().member(BroadcastTree.LEADER).newestVersion() < ClusterVersion.V0_3_1) {
      failover.takeOver(channel.roster().ledBy(channel.self()));
    }
    if (awaitedCode != null && services.programCache().get(awaitedCode).isPresent()) {
      awaitedCode = null;
    }
    if (serving
        && (!services.admission().hasBacklog()
            || clock.now() - servingSince >= BACKLOG_TIMEOUT_MILLIS)) {
      services.localStore().resumeOthersSoon();
    }
    if (serving) {
      quarantine.tick(clock.now() - servingSince);
      scheduler.allowHeavyRequests(quarantine.allowsHeavyRequests());
    }
    dispatcher.ifPresent(each -> each.tick(services.replyGate().notedPosition()));
    scheduler.tick();
    deltaWriter.tick();
    if (!services.localStore().areOthersSuspended()) {
      // A base that the last generation left unfinished starts again at once. A deploy may search
      // all of the state, and needs the deltas meanwhile.
      baseWriter.tick(services.isDeploying().getAsBoolean());
    }
    reports.blameLaggards(failover);
  }

  void close() {
    scheduler.close();
    dispatcher.ifPresent(PendingDispatcher::close);
    baseWriter.close();
    quarantine.close();
  }

  void noteRoundTrip(long micros) {
    scheduler.noteRoundTrip(micros);
  }

  void flush() {
    dispatcher.ifPresent(PendingDispatcher::flush);
    services.askedWaits().tell(channel);
    scheduler.submit();
  }

  /** Call it once the store knows what this member owns. */
  void restore() {
    BitSet owned = channel.roster().assignments().get(channel.self()).owned();
    scheduler
        .lastCut()
        .filter(cut -> cut.fits(firstSnapshot, channel.roster()))
        .flatMap(cut -> services.localStore().deltasOfCut(cut.generation(), cut.number(), owned))
        .ifPresent(deltas -> offerCut(deltas, owned));
    scheduler.offerKeptWork(this::progressed);
    progressed();
  }

  private void offerCut(List<HeldDelta> deltas, BitSet owned) {
    isReadingCut = true;
    long maxBytes = settings.snapshots().maxUncutBytes();
    jobs.insist(
        _ ->
            CutReader.read(
                deltas,
                owned,
                new Overlay(services.ports().disk(), firstSnapshot.partitioner()),
                maxBytes),
        read -> {
          read.ifPresent(
              changes -> {
                takenKinds = changes.storedKinds();
                scheduler.offerLastCut(changes.overlay());
              });
          isReadingCut = false;
          progressed();
        });
  }

  private KindSet storedKinds() {
    return takenKinds.union(KindSet.of(code.program().storedKinds()));
  }

  /** Called when the disk has applied more of a snapshot, or a program has been loaded. */
  void progressed() {
    if (code == null) {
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
      case Message.Crashed crashed -> channel.sendUp(crashed);
      case Message.Release release -> channel.sendUp(release);
      case Message.Quarantined quarantined -> quarantine.changed(quarantined.holds());
      case Message.PermitUse use -> effectPermits.receive(from, use);
      case Message.Permits(String effectName, int count) ->
          dispatcher.ifPresent(running -> running.granted(effectName, count));
      case Message.EffectWaits waits -> services.askedWaits().heard(waits);
      case Message.StartBatches() -> go();
      case Message.SnapshotCommitted(Snapshot snapshot) -> {
        latestSnapshot = snapshot;
        services.localStore().follow(snapshot);
        progressed();
      }
      case Message.Gains planned -> deltaWriter.copyTo(planned.gains());
      case Message.HurryDeltas() -> deltaWriter.hurry();
      case Message.WriteBase base -> baseWriter.write(base);
      case Message.WriteLayer layer -> baseWriter.write(layer);
      case Message.Packet _,
          Message.Clock _,
          Message.ProbeLog _,
          Message.Dismiss _,
          Message.Leaving _ ->
          throw new IllegalStateException("not a duty: " + message);
      case Message.Report report -> reports.add(from, report);
    }
  }

  private void reportIfRestored() {
    Roster roster = channel.roster();
    Optional<ProgramCache.Loaded> loaded = services.programCache().get(roster.code());
    long watermark =
        services.localStore().lowestWatermark(roster.assignments().get(channel.self()).owned());
    if (loaded.isPresent()
        && !isReadingCut
        && !scheduler.awaitsKeptWork()
        && watermark >= firstSnapshot.number()) {
      services.localStore().checkNotBeyond(firstSnapshot);
      services.localStore().heardOf(roster.code());
      code = loaded.get();
      scheduler.restored(code.program());
      services.admission().codeChanged(code.program().catalogue());
      services.admission().takeCalls(!code.program().isOutdated());
      services.programListener().programChanged(code.program(), roster.code());
      services.askedWaits().tellAll(channel); // Before the report, and so before any delivery.
      reports.add(
          channel.self(),
          new Message.Report(Message.Task.RESTORE, firstSnapshot.number(), List.of()));
    }
  }

  private void go() {
    going = true;
    telemetry.pause().ended(PauseStage.RESTORE);
    quarantine.reportsLogged();
    scheduler.start();
  }

  void heardTime(long millis) {
    leaderClock.heard(millis);
  }

  void cut(Ready.Cut cut) {
    deltaWriter.cut(cut.number(), cut.changes(), storedKinds());
  }

  void serve(Ready.Serving start) {
    scheduler.allowHeavyRequests(quarantine.allowsHeavyRequests());
    dispatcher =
        PendingDispatcher.start(
            settings.process().maxEffectsInFlight(),
            clock,
            telemetry,
            services.deferred(),
            services.ports().platform(),
            services.admission(),
            leaderClock,
            effectPermits,
            services.askedWaits(),
            scheduler,
            firstSnapshot.fingerprintKey(),
            code.program(),
            channel.roster().assignments().get(channel.self()).owned(),
            start);
    serving = true;
    telemetry.pause().ended(PauseStage.REPLAY);
    services.membership().served();
    servingSince = clock.now();
    telemetry.notice(LifecycleEvent.SERVING, "in generation " + channel.roster().generation());
    if (code.program().isOutdated()) {
      telemetry.notice(LifecycleEvent.OUTDATED_CODE, ProgramCache.OUTDATED);
    }
  }
}
