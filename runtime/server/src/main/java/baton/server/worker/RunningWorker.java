package baton.server.worker;

import baton.engine.cluster.Worker;
import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.code.DeployRequest;
import baton.engine.cluster.code.DeployResult;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.ProgramLoader;
import baton.engine.cluster.port.WorkerPorts;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.state.Partitioner;
import baton.server.aborts.AbortTracer;
import baton.server.aborts.ClusterAborts;
import baton.server.disk.HashDisk;
import baton.server.effects.Webhooks;
import baton.server.files.PurgeableLog;
import baton.server.http.backend.Backend;
import baton.server.kafka.KafkaLog;
import baton.server.net.PeerIdentity;
import baton.server.net.Sockets;
import baton.server.spans.OtlpSpans;
import baton.server.spans.Spans;
import baton.server.spans.TraceContexts;
import baton.server.timing.Schedstat;
import baton.server.timing.TimedLog;
import baton.steps.program.Program;
import io.netty.channel.DefaultChannelId;
import java.net.URI;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * A worker whose threads have been started. Unless it is a scratch one, they end with the process.
 */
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
  private static final Duration STOP_PATIENCE = Duration.ofMinutes(1);

  private final EngineThread engine;
  private final Departure departure;
  private final WorkerBackend backend;
  private final WorkerAdmin admin;
  private final JvmPlatform platform;
  private final CompletableFuture<Void> end;

  /** Null if it is {@link #alone}. */
  private PeerTransports peers;

  private RunningWorker(
      EngineThread engine,
      ClusterMember self,
      Parts parts,
      ProgramLoader programLoader,
      Duration drainTime,
      BiConsumer<String, byte[]> sender,
      TraceContexts contexts,
      ClusterAborts aborts,
      LoadPoller loadPoller,
      PendingCollector pending) {
    this.engine = engine;
    departure = new Departure(engine, drainTime);
    CodeVersions codeVersions = new CodeVersions(parts.log(), programLoader);
    Spans spans =
        parts.collector() == null
            ? Spans.NONE
            : new OtlpSpans(
                parts.collector(),
                self.name(),
                contexts,
                () -> !parts.webhooks().receivers().isEmpty(),
                codeVersions::program);
    platform =
        new JvmPlatform(engine, sender, parts.markers(), parts.webhooks(), spans, parts.logClock());
    end = engine.end().thenRun(parts.markers()::discard);
    if (!engine.isScratch()) {
      VisitWatch.start(parts.settings(), parts.markers(), engine::fail);
    }
    admin =
        new WorkerAdmin(
            engine,
            departure,
            self,
            loadPoller,
            pending,
            platform.events(),
            parts.log(),
            parts.disk(),
            codeVersions,
            parts.webhooks().receivers());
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
    EngineThread engine = new EngineThread(parts.settings(), /* isScratch= */ false);
    MemberLookUps.start(engine::members);
    if (parts.log() instanceof KafkaLog kafka) {
      int expectedCount = parts.settings().membership().expectedWorkers();
      kafka.countWorkersWith(() -> Math.max(expectedCount, engine.members().size()));
    }
    return withPeers(
        engine,
        name,
        zone,
        identity,
        drainTime,
        parts,
        new LoadedPrograms(parts.settings().limits()));
  }

  /**
   * A member of a cluster that will be thrown away. It runs that program whatever its log holds,
   * prints nothing, and can be {@linkplain #stop stopped}.
   */
  public static RunningWorker scratch(
      String name, PeerIdentity identity, Parts parts, Program program) {
    EngineThread engine = new EngineThread(parts.settings(), /* isScratch= */ true);
    return withPeers(
        engine, name, "", identity, Duration.ZERO, parts, LoadedPrograms.always(program));
  }

  private static RunningWorker withPeers(
      EngineThread engine,
      String name,
      String zone,
      PeerIdentity identity,
      Duration drainTime,
      Parts parts,
      ProgramLoader programLoader) {
    long incarnation = ClusterMember.incarnationOn(ThisMachine.id(), new SecureRandom().nextLong());
    ClusterMember self = new ClusterMember(name, identity.address().toString(), zone, incarnation);
    int silenceMillis = parts.settings().membership().silenceMillis();
    PeerTransports peers =
        new PeerTransports(engine, self, identity, parts.markers(), parts.disk(), silenceMillis);
    peers.listen();
    RunningWorker worker =
        new RunningWorker(
            engine,
            self,
            parts,
            programLoader,
            drainTime,
            peers::send,
            peers.traceContexts(),
            peers.aborts(),
            peers.loadPoller(),
            peers.collector());
    worker.peers = peers;
    return worker;
  }

  /** A cluster of one, with no sockets. Whoever else the log names is an earlier run, and gone. */
  public static RunningWorker alone(String name, Parts parts) {
    EngineThread engine = new EngineThread(parts.settings(), /* isScratch= */ false);
    ClusterMember self = new ClusterMember(name, name, "", new SecureRandom().nextLong());
    return new RunningWorker(
        engine,
        self,
        parts,
        new LoadedPrograms(parts.settings().limits()),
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

  /** At most a tick old, and null before the first. */
  public WorkerStatus status() {
    return engine.status();
  }

  /** For one other thread, which reads the engine thread's times through it. */
  public Schedstat newEngineSchedstat() {
    Schedstat times = new Schedstat();
    engine.post(_ -> times.attach());
    return times;
  }

  /** A few of the calls that clients have lately sent to this worker. */
  public List<byte[]> recentCalls() {
    return backend.recentCalls().all();
  }

  /** Reads the stores of a cluster's members, in the generation that this worker is in, if any. */
  public CompletableFuture<Optional<StateSampler.View>> storedState() {
    CompletableFuture<Optional<Roster>> roster = new CompletableFuture<>();
    CompletableFuture<Optional<Partitioner>> partitioner = new CompletableFuture<>();
    engine.post(
        worker -> {
          roster.complete(worker.roster());
          partitioner.complete(worker.partitioner());
        });
    return roster.thenCombineAsync(
        partitioner,
        (members, placing) ->
            members.map(present -> peers.sampler().viewOf(present, placing.orElseThrow())));
  }

  /** Whoever keeps copies of entities holds this, and lets go as soon as a purge waits for it. */
  public ReentrantLock copiesLock() {
    return admin.purger().copies();
  }

  /** For {@code baton status}. */
  public void report(Warmth warmth) {
    peers.loadPoller().report(warmth);
  }

  /**
   * Stops a {@link #scratch} worker as a crash would. Returns whether its threads have all ended,
   * so that its disk may be closed.
   */
  public boolean stop() throws InterruptedException {
    boolean hasEnded = engine.stop(STOP_PATIENCE);
    peers.stop();
    return platform.stop(STOP_PATIENCE) && hasEnded;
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
