package baton.engine.cluster.async;

import baton.engine.async.Shard;
import baton.engine.async.common.AsyncContext;
import baton.engine.async.host.Contention;
import baton.engine.async.host.HostEncoder;
import baton.engine.async.wire.Envelope;
import baton.engine.async.wire.Topology;
import baton.engine.cluster.admission.AdmissionQueue;
import baton.engine.cluster.port.CrashMarkers;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.scheduling.Ready;
import baton.engine.cluster.scheduling.SchedulerContext;
import baton.engine.pending.PendingIndex;
import baton.engine.run.CrashMarker;
import baton.engine.run.RehearsalLane;
import baton.engine.run.VisitFailure;
import baton.engine.state.Change;
import baton.engine.state.Overlay;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** One worker's shard and hosts, from when its generation begins to serve. */
final class MemberActors implements HostLane.Results {
  /** The worker's thread admits this many at a time, so that its other events get their turn. */
  private static final int MAX_TAKEN_AT_ONCE = 512;

  /** An origin has this many of the admission queue's sub-batches open, at most. */
  private static final int OPEN_SUB_BATCHES = 2;

  private final SchedulerContext context;
  private final Platform platform;
  private final AsyncPackets packets;
  private final Topology topology;
  private final Consumer<List<Change>> cut;
  private final Consumer<VisitFailure> failed;
  private final BatchAppender appender;
  private final Shard shard;
  private final HostLane host;
  private final HostLane slowHost;
  private long timerNanos = AsyncContext.NEVER;

  /** {@code cut} is given this worker's part of each snapshot. */
  MemberActors(
      SchedulerContext context,
      AsyncContext actors,
      AsyncPackets packets,
      Overlay overlay,
      PendingIndex pending,
      Consumer<List<Change>> cut,
      Consumer<VisitFailure> failed) {
    this.context = context;
    this.packets = packets;
    this.cut = cut;
    this.failed = failed;
    platform = context.ports().platform();
    topology = actors.topology();
    appender = new BatchAppender(context, packets::sendToLeader);
    int self = context.channel().self();
    CrashMarker marker = markerOf(CrashMarkers.WORKER_THREAD);
    marker.expectTurns(actors.first().limits().loopTurns());
    shard = new Shard(actors, self, overlay, pending, marker);
    host = newLane(actors, topology.host(self), RehearsalLane.PLAIN);
    slowHost = newLane(actors, topology.slowHost(self), RehearsalLane.RESERVING);
  }

  Shard shard() {
    return shard;
  }

  void receive(Envelope envelope) {
    if (topology.isShard(envelope.to())) {
      shard.receive(envelope, context.clock().monotonicNanos());
    } else {
      (topology.isSlowHost(envelope.to()) ? slowHost : host).receive(envelope);
    }
  }

  /** Ends a run of events. */
  void advance(boolean allowsHeavy) {
    AdmissionQueue admission = context.admission();
    long room = (long) OPEN_SUB_BATCHES * admission.maxSubBatchSize() - shard.openCount();
    if (room > 0 && admission.queuedCount() > 0) {
      admission.take((int) Math.min(room, MAX_TAKEN_AT_ONCE)).forEach(shard::submit);
    }
    long nowNanos = context.clock().monotonicNanos();
    Shard.Output output = shard.advance(nowNanos);
    packets.send(output.envelopes());
    output.reports().forEach(appender::add);
    if (output.part() != null) {
      cut.accept(output.part().changes());
    }
    if (!output.answers().isEmpty()) {
      platform.ran(output.answers());
      context.ready().accept(new Ready.Answered(output.answers(), output.logs()));
      if (admission.queuedCount() > 0) {
        context
            .deferred()
            .add(() -> {}); // The answers have made room, so the worker must flush again.
      }
    }
    long hostsNanos =
        Math.min(host.advance(nowNanos, allowsHeavy), slowHost.advance(nowNanos, allowsHeavy));
    wakeAt(Math.min(output.wakeAtNanos(), hostsNanos), nowNanos);
  }

  void tick() {
    appender.tick();
  }

  void addCountersTo(Map<String, Long> totals) {
    shard.counters().addTo(totals);
    host.counters().addTo(totals);
    slowHost.counters().addTo(totals);
  }

  List<Contention.Report> contention() {
    return List.of(host.contention(), slowHost.contention());
  }

  void close() {
    shard.discard();
    host.close();
    slowHost.close();
  }

  @Override
  public void encoded(HostEncoder.Output output) {
    packets.send(output.envelopes());
    output.reports().forEach(appender::add);
  }

  @Override
  public void failed(VisitFailure failure) {
    failed.accept(failure);
  }

  /** The worker flushes after any event, so the timer's own has nothing to do. */
  private void wakeAt(long nanos, long nowNanos) {
    if (nanos < timerNanos) {
      timerNanos = nanos;
      context
          .jobs()
          .after(
              Math.max(0, nanos - nowNanos),
              () -> timerNanos = timerNanos == nanos ? AsyncContext.NEVER : timerNanos);
    }
  }

  private HostLane newLane(AsyncContext actors, int address, RehearsalLane lane) {
    return new HostLane(
        actors, address, platform, lane, markerOf(CrashMarkers.threadOf(lane)), this);
  }

  private CrashMarker markerOf(int thread) {
    return platform.markers().noteOf(thread, context.channel().roster().generation());
  }
}
