package baton.server.worker;

import baton.engine.cluster.Worker;
import baton.engine.cluster.code.DeployRequest;
import baton.engine.cluster.code.DeployResult;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.ProgramLoader;
import baton.engine.cluster.port.WorkerPorts;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.wire.PeerMessage;
import baton.server.aborts.AbortTracer;
import baton.server.aborts.ClusterAborts;
import baton.server.disk.HashDisk;
import baton.server.effects.Webhooks;
import baton.server.files.PurgeableLog;
import baton.server.http.backend.Admin;
import baton.server.http.backend.Backend;
import baton.server.net.PeerIdentity;
import baton.server.net.Sockets;
import baton.server.spans.OtlpSpans;
import baton.server.spans.Spans;
import baton.server.spans.TraceContexts;
import baton.server.timing.TimedLog;
import io.netty.channel.DefaultChannelId;
import java.net.URI;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** A worker whose threads have been started. They end with the process. */
public final class RunningWorker {
  /**
   * What a worker is started on.
   *
   * @param logClock the time of day where the log is. It must not block.
   * @param collector where spans go, or null
   */
  public record Parts(
      Settings settings,
      PurgeableLog log,
      Supplier<OptionalLong> logClock,
      HashDisk disk,
      MappedCrashMarkers markers,
      Webhooks webhooks,
      URI collector) {}

  private static final Duration LEAVE_PATIENCE = Duration.ofSeconds(20);

  private final EngineThread engine;
  private final Departure departure;
  private final Backend backend;
  private final CompletableFuture<Void> end;

  private RunningWorker(
      EngineThread engine,
      ClusterMember self,
      Parts parts,
      Duration drainTime,
      BiConsumer<String, byte[]> sender,
      TraceContexts contexts,
      ClusterAborts aborts,
      LoadPoller loadPoller,
      PendingCollector pending) {
    this.engine = engine;
    departure = new Departure(engine, drainTime);
    ProgramLoader programLoader = new LoadedPrograms();
    CodeVersions codeVersions = new CodeVersions(parts.log(), programLoader);
    Spans spans =
        parts.collector() == null
            ? Spans.NONE
            : new OtlpSpans(
                parts.collector(), self.name(), contexts, parts.webhooks().hasReceivers());
    JvmPlatform platform =
        new JvmPlatform(engine, sender, parts.markers(), parts.webhooks(), spans, parts.logClock());
    end = engine.end().thenRun(parts.markers()::discard);
    VisitWatch.start(parts.settings(), parts.markers(), engine::fail);
    Admin admin =
        new WorkerAdmin(
            engine,
            departure,
            self,
            loadPoller,
            pending,
            platform.events(),
            parts.log(),
            parts.disk(),
            codeVersions);
    AbortTracer tracer =
        new AbortTracer(
            new TracerClusterAccess(engine, codeVersions, parts.log()), parts.settings().limits());
    backend = new WorkerBackend(engine, departure, codeVersions, admin, aborts, tracer, spans);
    WorkerPorts ports =
        new WorkerPorts(
            platform, new TimedLog(parts.log(), engine.delays()), parts.disk(), programLoader);
    engine.start(() -> new Worker(self, parts.settings(), ports, codeVersions::changed));
  }

  /**
   * Does the slow class initialisation that a worker in a cluster needs for its first peer
   * messages.
   */
  public static void preload() {
    Sockets.ioHandler();
    DefaultChannelId.newInstance();
    PeerMessage.CODEC.encode(new PeerMessage.NotLeading(0));
  }

  public static RunningWorker inCluster(
      String name, String zone, PeerIdentity identity, Duration drainTime, Parts parts) {
    EngineThread engine = new EngineThread(parts.settings());
    long incarnation = ClusterMember.incarnationOn(ThisMachine.id(), new SecureRandom().nextLong());
    ClusterMember self = new ClusterMember(name, identity.address().toString(), zone, incarnation);
    PeerTransports peers =
        new PeerTransports(
            engine, self, identity, parts.markers(), parts.settings().membership().silenceMillis());
    peers.listen();
    MemberLookUps.start(engine::members);
    return new RunningWorker(
        engine,
        self,
        parts,
        drainTime,
        peers::send,
        peers.traceContexts(),
        peers.aborts(),
        peers.loadPoller(),
        peers.collector());
  }

  /** A cluster of one, with no sockets. Whoever else the log names is an earlier run, and gone. */
  public static RunningWorker alone(String name, Parts parts) {
    EngineThread engine = new EngineThread(parts.settings());
    ClusterMember self = new ClusterMember(name, name, "", new SecureRandom().nextLong());
    return new RunningWorker(
        engine,
        self,
        parts,
        Duration.ZERO,
        (address, _) -> engine.post(worker -> worker.refused(address)),
        new TraceContexts(self, engine::members, (_, _) -> {}),
        new ClusterAborts(self, engine::members, (_, _) -> {}),
        new LoadPoller(engine::status, self, (_, _) -> {}),
        new PendingCollector(engine, self, (_, _) -> {}));
  }

  public Backend backend() {
    return backend;
  }

  /** For a worker that is {@link #alone}. It asks again for as long as its recovery takes. */
  public CompletableFuture<String> raiseVersion() {
    return backend.admin().raiseVersion().exceptionallyCompose(_ -> raiseVersion());
  }

  /** Completes once every worker runs that code, or it has been refused. */
  public CompletableFuture<DeployResult> deploy(DeployRequest request) {
    CompletableFuture<DeployResult> result = new CompletableFuture<>();
    engine.post(worker -> worker.deploy(request, result::complete));
    // As in WorkerAdmin, new code takes a position. A start with the same code takes none.
    return result.thenCompose(
        outcome ->
            outcome.refusal().isEmpty() && !outcome.wasRunning()
                ? engine.takePosition().thenApply(_ -> outcome)
                : result);
  }

  /**
   * Drains this worker, hands its partitions to the others, and then completes {@link #end}. That
   * may take long, so it gives up only on a cluster that has stopped serving.
   */
  public void leave() {
    var _ = departure.begin().thenRun(() -> engine.end().complete(null));
    do {
      end.exceptionally(reportedElsewhere -> null)
          .completeOnTimeout(null, 1, TimeUnit.SECONDS)
          .join();
    } while (!end.isDone() && engine.hasServedWithin(LEAVE_PATIENCE));
  }

  /** Completes when the worker has left, or with the reason why it cannot go on. */
  public CompletableFuture<Void> end() {
    return end;
  }
}
