package baton.server.rehearsal;

import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.code.ProgramCache;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.KindSet;
import baton.engine.cluster.control.Restored;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.server.disk.HashDisk;
import baton.server.effects.Webhooks;
import baton.server.http.HttpLimits;
import baton.server.http.HttpServer;
import baton.server.http.HttpSettings;
import baton.server.http.Tokens;
import baton.server.http.exchange.CallRights;
import baton.server.net.Address;
import baton.server.net.PeerIdentity;
import baton.server.worker.MappedCrashMarkers;
import baton.server.worker.RunningWorker;
import baton.steps.program.Program;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * Real workers inside this process, on loopback and on a log in memory. They hold copies of real
 * entities, so their ports need secrets that never leave the process.
 */
final class ScratchCluster {
  /** With three, a request can need a third party, and two are left after a failover. */
  static final int WORKER_COUNT = 3;

  private static final long DISK_HEAP_BYTES = 16 << 20;
  private static final long HTTP_BYTES = 16 << 20;
  private static final int MAX_PORT_TRIES = 100;

  private static final Settings SETTINGS =
      Settings.DEFAULT
          .with("calls", ScratchState.LIMITS.calls())
          .with("depth", ScratchState.LIMITS.depth())
          .with("loopTurns", ScratchState.LIMITS.loopTurns())
          .with("allocatedBytes", ScratchState.LIMITS.allocatedBytes())
          .with("valueBytes", ScratchState.LIMITS.valueBytes())
          .with("budgetBytes", 16 << 20)
          .with("cacheBytes", 2 << 20)
          .with("maxHeldBytes", 8 << 20)
          .with("maxUncutBytes", 16 << 20)
          .with("maxUnconfirmedBytes", 8 << 20)
          // So that its hosts are relieved at times, as a busy one is.
          .with("minPipelinedBytes", 8 << 10)
          .with("expectedWorkers", WORKER_COUNT)
          // Its workers are cold and share their processors, so none is slow and no delay is news.
          .with("silenceMillis", 3_000)
          .with("slownessMillis", 600_000)
          .with("delayMillis", 20_000);

  private record Member(RunningWorker worker, HashDisk disk, HttpServer http) {}

  private final RehearsalSettings settings;
  private final Path folder;
  private final String token = UUID.randomUUID().toString();
  private final ScratchLog log = new ScratchLog();
  private final List<Member> members = new CopyOnWriteArrayList<>();

  ScratchCluster(RehearsalSettings settings) {
    this.settings = settings;
    folder = settings.folder();
  }

  /** It must be {@linkplain #stop stopped} afterwards, even if this fails. */
  void start(Program program, List<Chunk> state) throws IOException {
    deleteTree(folder);
    found(state);
    String clusterKey = UUID.randomUUID().toString();
    Webhooks noReceivers = new Webhooks(Map.of(), List.of(), Duration.ZERO);
    for (int number = 0; number < WORKER_COUNT; number++) {
      String name = "rehearsal-" + number;
      Path own = Files.createDirectories(folder.resolve(name));
      PeerIdentity identity = new PeerIdentity(freeAddress(), clusterKey, settings.peerTls());
      MappedCrashMarkers markers = new MappedCrashMarkers(own.resolve("visits"));
      HashDisk disk = HashDisk.open(own.resolve("store"), DISK_HEAP_BYTES);
      RunningWorker.Parts parts =
          new RunningWorker.Parts(
              SETTINGS,
              log,
              () -> OptionalLong.of(System.currentTimeMillis()),
              disk,
              markers,
              noReceivers,
              null);
      RunningWorker worker = RunningWorker.scratch(name, identity, parts, program);
      members.add(new Member(worker, disk, null));
      var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
      HttpServer http = HttpServer.start(httpSettings(), worker.backend(), registry);
      members.set(number, new Member(worker, disk, http));
    }
  }

  String scheme() {
    return settings.httpTls().isPresent() ? "https" : "http";
  }

  String token() {
    return token;
  }

  /** Those of the workers that are left. */
  List<Integer> ports() {
    return members.stream().map(member -> member.http.port()).toList();
  }

  boolean isServing() {
    return members.stream()
        .allMatch(
            member ->
                member.worker.status() instanceof WorkerStatus status
                    && status.ready()
                    && status.members().size() == members.size());
  }

  /** Throws what has stopped any of its workers. */
  void requireNoFailure() {
    members.forEach(member -> member.worker.end().getNow(null));
  }

  /** Stops one worker, as a crash would. */
  void kill(int number) throws IOException, InterruptedException {
    Member member = members.remove(number);
    if (member.http != null) {
      member.http.close();
    }
    // A thread that still reads a closed disk would crash the process.
    if (!member.worker.stop()) {
      throw new IOException("a thread of the rehearsal does not end");
    }
    member.disk.close();
  }

  void stop() throws IOException, InterruptedException {
    if (members.isEmpty()) {
      deleteTree(folder);
      return;
    }
    try {
      kill(0);
    } finally {
      stop();
    }
  }

  /** As a restore does: with code, and with one snapshot that holds the state. */
  private void found(List<Chunk> state) {
    byte[] code = {0};
    DeployedCode deployed =
        new DeployedCode(Blobs.write(log, Streams.CODE, code), ProgramCache.hashOf(code), 0);
    ClusterMember founder = new ClusterMember("init", "init:1", "", 0);
    long claim = new ControlRecord.Claim(ControlLogState.NO_GENERATION, founder).appendTo(log);
    Snapshot empty = Snapshot.first(new SecureRandom().nextLong(), claim, ScratchState.PARTITIONER);
    SnapshotIndex index =
        new SnapshotIndex(1, empty, Chunk.appendAll(log, Streams.state(0), state));
    BlobRef delta = Blobs.write(log, Streams.CATALOG, SnapshotIndex.CODEC.encode(index));
    Snapshot filled =
        new Snapshot(
            empty.clusterId(),
            empty.fingerprintKey(),
            index.number(),
            claim,
            0,
            0,
            0,
            0,
            List.of(delta),
            empty.streamOffsets(),
            empty.base(),
            empty.spare(),
            0,
            KindSet.EMPTY,
            List.of(),
            0,
            empty.partitioner());
    new ControlRecord.LeaderAppend(claim, claim, List.of(new Restored(deployed), filled))
        .appendTo(log);
  }

  private HttpSettings httpSettings() {
    Tokens tokens =
        new Tokens(
            Map.of(
                Tokens.Kind.CALL, List.of(new Tokens.Grant(token, CallRights.ALL)),
                Tokens.Kind.ADMIN,
                    List.of(new Tokens.Grant(UUID.randomUUID().toString(), CallRights.ALL))));
    HttpLimits usual = HttpLimits.forThisMachine();
    return new HttpSettings(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        tokens,
        settings.httpTls(),
        new HttpLimits(1, 256, HTTP_BYTES, usual.timeout(), usual.answerTimeout()));
  }

  /** A worker also needs the next port. */
  private static Address freeAddress() throws IOException {
    InetAddress loopback = InetAddress.getByName(Address.loopback(1).host());
    for (int tries = 1; ; tries++) {
      try (ServerSocket first = new ServerSocket(0, 1, loopback);
          ServerSocket _ =
              new ServerSocket(first.getLocalPort() % Address.LAST_PORT + 1, 1, loopback)) {
        return Address.loopback(first.getLocalPort());
      } catch (BindException taken) {
        if (tries == MAX_PORT_TRIES) {
          throw taken;
        }
      }
    }
  }

  static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      try (Stream<Path> files = Files.walk(root)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }
}
