package baton.engine.cluster.serving;

import baton.engine.cluster.control.Acknowledgment;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.CrashMarkers;
import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.scheduling.Ready;
import baton.engine.cluster.scheduling.SchedulerContext;
import baton.engine.cluster.support.Periodic;
import baton.engine.pending.PendingIndex;
import baton.engine.run.CrashMarker;
import baton.engine.run.HostKind;
import baton.engine.run.VisitFailure;
import baton.engine.scheduler.Shard;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.host.Contention;
import baton.engine.scheduler.host.HostEncoder;
import baton.engine.scheduler.owner.ColdReads;
import baton.engine.scheduler.wire.Envelope;
import baton.engine.scheduler.wire.Topology;
import baton.engine.state.Change;
import baton.engine.state.Overlay;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;

/** One worker's shard and hosts, from when its generation begins to serve. */
final class MemberActors implements HostDriver.Results {

  /** A hurried ask is mostly answered, and followed by the next, within this time. */
  private static final long HURRY_NANOS = 5_000_000;

  private final SchedulerContext context;
  private final Platform platform;
  private final ActorPackets packets;
  private final Topology topology;
  private final Consumer<List<Change>> cut;
  private final Consumer<VisitFailure> failed;
  private final Consumer<Runnable> unlessEnded;
  private final BatchAppender appender;
  private final Shard shard;
  private final Intake intake;
  private final OpenTimes openTimes = new OpenTimes();
  private final HostDriver host;
  private final HostDriver slowHost;
  private final Queue<Envelope> shardInbox = new ArrayDeque<>();
  private final List<Envelope> urgent = new ArrayList<>();
  private final Periodic loadReport;
  private final long lastEpochId;
  private final boolean keepsWork;

  /** That of this generation, which the log has only from its first manifest on. */
  private final Timeline.Epoch epoch;

  private Acknowledgment told = new Acknowledgment(0, 0, 0, 0, 0, 0);
  private int toldLoad;
  private long shardNanos = ActorContext.NEVER;
  private long hostsNanos = ActorContext.NEVER;
  private long hurriedUntilNanos = Long.MIN_VALUE;

  /** {@code cut} is given this worker's part of each snapshot. */
  MemberActors(
      SchedulerContext context,
      ActorContext actors,
      long lastEpochId,
      ActorPackets packets,
      Overlay overlay,
      PendingIndex pending,
      Consumer<List<Change>> cut,
      Consumer<VisitFailure> failed,
      Consumer<Runnable> unlessEnded) {
    this.unlessEnded = unlessEnded;
    this.context = context;
    this.packets = packets;
    this.lastEpochId = lastEpochId;
    keepsWork = actors.keepsWork();
    epoch = Timeline.Epoch.of(actors.first());
    this.cut = cut;
    this.failed = failed;
    platform = context.ports().platform();
    topology = actors.topology();
    loadReport = new Periodic(context.clock());
    appender = new BatchAppender(context, packets::sendToLeader);
    int self = context.channel().self();
    CrashMarker marker = markerOf(CrashMarkers.WORKER_THREAD);
    marker.expectTurns(actors.first().limits().loopTurns());
    shard = new Shard(actors, self, overlay, pending, marker);
    intake = new Intake(context, shard);
    host = newDriver(actors, topology.host(self), HostKind.FAST);
    slowHost = newDriver(actors, topology.slowHost(self), HostKind.SLOW);
  }

  Shard shard() {
    return shard;
  }

  void receive(Envelope envelope) {
    if (envelope.to() == Topology.EVERY_ACTOR) {
      urgent.add(envelope);
      host.receive(envelope);
      slowHost.receive(envelope);
    } else if (topology.isShard(envelope.to()) && envelope.isHurried()) {
      Overtaking.add(envelope, shardInbox, urgent);
    } else if (topology.isShard(envelope.to())) {
      (envelope.from() == topology.sequencer() ? urgent : shardInbox).add(envelope);
    } else {
      (topology.isSlowHost(envelope.to()) ? slowHost : host).receive(envelope);
    }
  }

  void admit() {
    deliverToShard();
    intake.admit(context.clock().monotonicNanos());
  }

  /** Between turns, it is given only what is hurried or from the sequencer. */
  void advanceShard(boolean isTurn) {
    if (isTurn) {
      deliverToShard();
    } else if (urgent.isEmpty()) {
      return;
    }
    urgent.forEach(envelope -> shard.receive(envelope, context.clock().monotonicNanos()));
    urgent.clear();
    Shard.Output output = shard.advance(context.clock().monotonicNanos());
    shardNanos = output.wakeAtNanos();
    tellOfManifests();
    packets.send(output.envelopes());
    output.reports().forEach(appender::add);
    while (shard.nextFetch() instanceof ColdReads.Fetch fetch) {
      startFetching(fetch);
    }
    if (output.part() != null) {
      cut.accept(output.part().changes());
    }
    if (!output.answers().isEmpty()) {
      platform.ran(output.answers());
      context.ready().accept(new Ready.Answered(output.answers(), output.logs()));
    }
  }

  void beginTurn() {
    host.beginTurn();
    slowHost.beginTurn();
  }

  void startHosts(boolean allowsHeavy) {
    long nowNanos = context.clock().monotonicNanos();
    openTimes.count(shard, nowNanos);
    hostsNanos =
        Math.min(host.advance(nowNanos, allowsHeavy), slowHost.advance(nowNanos, allowsHeavy));
  }

  /** When the next turn is due, if nothing arrives. */
  long wakeAtNanos(long nowNanos) {
    return intake.isDue(nowNanos) ? nowNanos : Math.min(shardNanos, hostsNanos);
  }

  /** Whether a host waits for each event, so that the thread should not rest. */
  boolean isInAHurry(long nowNanos) {
    return nowNanos < hurriedUntilNanos;
  }

  void tick() {
    appender.tick();
    if (packets.hasFarWorkers() && loadReport.isDue(HostSpread.REPORT_MILLIS)) {
      long periodNanos = 1_000_000 * HostSpread.REPORT_MILLIS;
      double share = Math.max(host.takeLoad(periodNanos), slowHost.takeLoad(periodNanos));
      int load = (int) (HostSpread.FULL_LOAD * share);
      if (load != toldLoad) {
        toldLoad = load;
        packets.sendToLeader(new SchedulerControl.HostsLoaded(load));
      }
    }
  }

  void addCountersTo(Map<String, Long> totals) {
    shard.counters().addTo(totals);
    openTimes.addTo(totals);
    appender.addCountersTo(totals);
    host.addCountersTo(totals);
    slowHost.addCountersTo(totals);
  }

  List<Contention.Report> contention() {
    return List.of(host.contention(), slowHost.contention());
  }

  /** It ends the host. */
  HandedWork handOver() {
    HandedWork work = new HandedWork();
    if (keepsWork) {
      host.handOver(work::complete);
    } else {
      work.complete(Optional.empty());
    }
    return work;
  }

  void close() {
    shard.discard();
    host.close();
    slowHost.close();
  }

  @Override
  public void encoded(HostEncoder.Output output) {
    if (output.envelopes().stream().anyMatch(Envelope::isHurried)) {
      hurriedUntilNanos = context.clock().monotonicNanos() + HURRY_NANOS;
    }
    packets.send(output.envelopes());
    output.reports().forEach(appender::add);
  }

  @Override
  public void failed(VisitFailure failure) {
    failed.accept(failure);
  }

  @Override
  public void hasBacklog() {
    if (context.channel().roster().version() >= ClusterVersion.V0_4_0) {
      context.telemetry().count("host_backlogs", 1);
      packets.sendToAll(new SchedulerControl.Backlog());
    }
  }

  private void tellOfManifests() {
    long settled = shard.settledPosition();
    int unsettledCount = shard.unsettledCount();
    if (settled != told.settledPosition() || unsettledCount != told.unsettledCount()) {
      told =
          new Acknowledgment(
              context.snapshot().clusterId(),
              settled,
              unsettledCount,
              shard.positionAfterCommitted(),
              shard.timeMillis(),
              epochId(settled > epoch.firstPosition() || unsettledCount > 0));
      context.ready().accept(new Ready.Acknowledged(told));
    }
  }

  private long epochId(boolean hasHeardOfAManifest) {
    return hasHeardOfAManifest && context.channel().roster().version() >= ClusterVersion.V0_4_0
        ? epoch.id()
        : lastEpochId;
  }

  private void deliverToShard() {
    Overtaking.requireNoneUrgentBefore(shardInbox, urgent);
    shard.receiveAll(shardInbox, context.clock().monotonicNanos());
  }

  private void startFetching(ColdReads.Fetch fetch) {
    context.telemetry().count("cold_reads", fetch.keys().size());
    Disk disk = context.ports().disk();
    context
        .jobs()
        .insist(
            _ -> {
              disk.fetch(fetch.keys());
              return fetch;
            },
            this::fetched);
  }

  private void fetched(ColdReads.Fetch fetch) {
    unlessEnded.accept(() -> shard.fetched(fetch, context.clock().monotonicNanos()));
  }

  private HostDriver newDriver(ActorContext actors, int address, HostKind kind) {
    return new HostDriver(
        actors,
        address,
        platform,
        kind,
        markerOf(CrashMarkers.threadOf(kind)),
        topology.isSlowHost(address)
            ? Long.MAX_VALUE
            : context.settings().batches().minPipelinedBytes(),
        this);
  }

  private CrashMarker markerOf(int thread) {
    return platform.markers().noteOf(thread, context.channel().roster().generation());
  }
}
