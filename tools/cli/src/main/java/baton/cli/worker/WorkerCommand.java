package baton.cli.worker;

import baton.cli.cluster.FolderOrigin;
import baton.cli.cluster.WorkerFlagCheck;
import baton.cli.data.BucketOptions;
import baton.cli.effects.EffectOptions;
import baton.command.Flags;
import baton.command.HostNames;
import baton.command.Launcher;
import baton.command.NativeLibraries;
import baton.command.PeerFiles;
import baton.command.StartTimes;
import baton.command.TextFiles;
import baton.command.TopicOptions;
import baton.command.UsageException;
import baton.engine.cluster.port.Bucket;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.storage.ReadBack;
import baton.engine.cluster.storage.Witness;
import baton.server.disk.HashDisk;
import baton.server.effects.Webhooks;
import baton.server.http.HttpServer;
import baton.server.http.HttpSettings;
import baton.server.kafka.KafkaLog;
import baton.server.kafka.KafkaSettings;
import baton.server.kafka.LogClock;
import baton.server.kafka.Topic;
import baton.server.memory.HeapWarmer;
import baton.server.net.Address;
import baton.server.net.PeerIdentity;
import baton.server.net.PeerTls;
import baton.server.output.ProcessOutput;
import baton.server.rehearsal.Rehearsal;
import baton.server.rehearsal.RehearsalSettings;
import baton.server.rehearsal.SampleRequests;
import baton.server.worker.MappedCrashMarkers;
import baton.server.worker.MemoryBounds;
import baton.server.worker.RunningWorker;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code baton worker}. */
@Command(
    name = "worker",
    description =
        "Runs one worker, or several for a large machine, in the foreground. On SIGTERM it hands its work over first.")
public final class WorkerCommand implements Callable<Integer>, WorkerFlagCheck {
  private static final Logger LOG = LoggerFactory.getLogger("baton.Worker");

  @Option(
      names = "--name",
      required = true,
      description = "Unique in the cluster, and the same each time that it starts on this folder.")
  String name;

  @Option(
      names = "--address",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Where other workers reach this one. It also uses the next port.")
  Address address;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "For a cache of the state. Emptying it loses nothing.")
  Path folder;

  @Option(
      names = {"--log", "--kafka"},
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The log nodes, or the bootstrap servers of a Kafka of your own.")
  List<Address> logNodes;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "This worker's availability zone. Its standbys are placed in other zones.")
  String zone = "";

  @Mixin TopicOptions topic = new TopicOptions();
  @Mixin BucketOptions bucket = new BucketOptions();

  @Spec CommandSpec spec;

  @Mixin ProcessOptions processes = new ProcessOptions();
  @Mixin HttpOptions http = new HttpOptions();
  @Mixin TuningOptions tuning = new TuningOptions();
  @Mixin EffectOptions effects = new EffectOptions();
  @Mixin SpanOptions spans = new SpanOptions();

  @Option(
      names = "--expect-workers",
      paramLabel = "N",
      description =
          "A cold start waits a little longer while there are fewer, and `baton status` fails. It counts processes. Default: as --processes.")
  int expectedWorkers = 1;

  @Option(
      names = "--drain-seconds",
      paramLabel = "N",
      description =
          "Before it leaves, it serves this long with /readyz at 503, for load balancers to notice. Default: 10.")
  int drainSeconds = 10;

  // Samples warm up the code that made-up calls do not reach. There is no default, since only the
  // operator has them. Give them before a sudden load on a workflow that checks a signature or a
  // format. See journal/465-the-dress-rehearsal.md.
  @Option(
      names = "--rehearse",
      paramLabel = "FILE",
      description =
          "Sample requests for rehearsals, one entry of /v1/batch a line. They never run on the real state.")
  Path sampleFile;

  @Override
  public void requireProperValues(List<String> flags, long heapBytes) {
    WorkerCommand worker = new WorkerCommand();
    try {
      Launcher.commandLine(worker).parseArgs(flags.toArray(String[]::new));
    } catch (ParameterException wrong) {
      throw new UsageException(wrong.getMessage(), wrong);
    }
    worker.checkDrain();
    worker.http.requireProperTokens();
    worker.effects.checkTimeout();
    var _ = worker.spans.collector();
    var _ = worker.samples();
    var _ = worker.bucket.open();
    var _ = worker.tuning.applyTo(Settings.DEFAULT, worker.expectedWorkers, heapBytes);
  }

  private void checkDrain() {
    if (drainSeconds < 0) {
      throw new UsageException("--drain-seconds must not be negative.");
    }
  }

  private SampleRequests samples() {
    try {
      if (sampleFile == null) {
        return SampleRequests.NONE;
      } else if (Files.size(sampleFile) > SampleRequests.MAX_BYTES) {
        throw new IllegalArgumentException(
            "it has over %d MB; a few hundred lines are enough."
                .formatted(SampleRequests.MAX_BYTES >> 20));
      }
      return SampleRequests.parse(TextFiles.read(sampleFile));
    } catch (IllegalArgumentException wrong) {
      throw new UsageException("--rehearse " + sampleFile + ": " + wrong.getMessage(), wrong);
    } catch (IOException unreadable) {
      throw new UsageException("--rehearse " + sampleFile + " cannot be read.", unreadable);
    }
  }

  @Override
  public Integer call() throws Exception {
    checkDrain();
    HostNames.await(address, logNodes);
    http.requireCallTokenBesideUsers();
    if (processes.isSupervised()) {
      Supervisor.endWithSupervisor();
      name = ProcessOptions.nameOf(processes.number, name);
      folder = ProcessOptions.folderOf(processes.number, folder);
      address = address.plusPorts(processes.number * PeerIdentity.PORT_COUNT);
      http.port += processes.number;
      return serve();
    }
    return processes.count() > 1 ? supervise(processes.count()) : serve();
  }

  /** Only the first worker's folder remembers its protections, so all wait for that check. */
  private int supervise(int count) throws IOException, InterruptedException {
    int peerPortCount = count * PeerIdentity.PORT_COUNT;
    if (http.port < address.port() + peerPortCount && address.port() < http.port + count) {
      throw new UsageException(
          "%d processes take %d ports from --port on, and %d from that of --address, which overlap."
              .formatted(count, count, peerPortCount));
    }
    Flags.requireFreePorts(address, peerPortCount);
    Flags.requireFreePorts(HttpOptions.addressOf(http.settings(folder, address.host())), count);
    boolean hasPeerTls = loadPeerTls().isPresent();
    try (Closeable _ = WorkerFolder.take(folder)) {
      keepProtections(hasPeerTls);
    }
    Supervisor supervisor = new Supervisor(count, number -> commandOf(number, count));
    ProcessOutput.atExit("leave", supervisor::stop);
    return supervisor.run();
  }

  /** The operator's own options for Java come last, and so apply to each process. */
  private ProcessBuilder commandOf(int number, int count) {
    List<String> words = new ArrayList<>();
    words.add(Path.of(System.getProperty("baton.home"), "bin", "baton").toString());
    words.addAll(spec.root().commandLine().getParseResult().originalArgs());
    words.add(ProcessOptions.NUMBER_FLAG + "=" + number);
    if (!spec.commandLine().getParseResult().hasMatchedOption("--expect-workers")) {
      words.add("--expect-workers=" + count);
    }
    List<String> share =
        ProcessOptions.javaOptionsForOneOf(count, Runtime.getRuntime().availableProcessors());
    ProcessBuilder builder = new ProcessBuilder(words);
    builder.environment().put("BATON_NO_BUILD", "1");
    builder
        .environment()
        .merge("BATON_JAVA_OPTS", String.join(" ", share), (own, shared) -> shared + " " + own);
    return builder;
  }

  /** The caller holds the folder's lock. */
  private void keepProtections(boolean hasPeerTls) throws IOException {
    WorkerFolder.requireTokensKnown(folder, http);
    effects.addTo(http.protections()).with("--peer-cert", hasPeerTls).keepIn(folder);
  }

  private int serve() throws Exception {
    HttpSettings httpSettings = http.settings(folder, address.host());
    Webhooks webhooks = effects.webhooks();
    URI collector = spans.collector();
    SampleRequests samples = samples();
    Optional<PeerTls> tls = loadPeerTls();
    Settings settings = tuning.applyTo(MemoryBounds.settings(), expectedWorkers);
    KafkaSettings kafka = topic.at(logNodes);
    Optional<Bucket> bases = bucket.open();
    Flags.requireFreePorts(address, PeerIdentity.PORT_COUNT);
    Flags.requireFreePorts(HttpOptions.addressOf(httpSettings), 1);
    NativeLibraries.load();
    try (Closeable _ = WorkerFolder.take(folder)) {
      keepProtections(tls.isPresent());
      http.followIssuer();
      // That of `cluster up` holds the folders of its workers.
      Path around = folder.toAbsolutePath().resolve("..");
      webhooks.receivers().ignoreThoseSetBefore(FolderOrigin.copiedAtMillis(around));
      StartTimes times = new StartTimes();
      times.ended("launch");
      // After a power loss the log takes longest to return, and the time until then is free.
      KafkaLog log = new KafkaLog(kafka, bases);
      Thread.ofPlatform().name("preload").daemon().start(() -> preload(log));
      HashDisk disk = openStore(kafka, log);
      times.ended("opening the store");
      String clusterKey = Topic.await(kafka);
      PeerIdentity identity = new PeerIdentity(address, clusterKey, tls);
      LogClock logClock = LogClock.read(kafka);
      times.ended("waiting for the log");
      Thread.ofPlatform().name("connect").daemon().start(log::warmUp);
      HeapWarmer.start();
      RunningWorker worker =
          RunningWorker.inCluster(
              name,
              zone,
              identity,
              Duration.ofSeconds(drainSeconds),
              new RunningWorker.Parts(
                  settings,
                  log,
                  logClock::millis,
                  disk,
                  new MappedCrashMarkers(folder.resolve("visits")),
                  webhooks,
                  collector));
      HttpServer server = WorkerFrontEnd.overHttp(worker, httpSettings);
      times.ended("connecting");
      LOG.info("{}", times);
      Duration rehearsalTime = Duration.ofSeconds(settings.process().rehearsalSeconds());
      Rehearsal.start(
          worker,
          new RehearsalSettings(
              folder.resolve("baton-rehearsal"), samples, rehearsalTime, tls, httpSettings.tls()));
      ProcessOutput.atExit("leave", worker::leave);
      WorkerFrontEnd.awaitEnd(worker);
      server.close();
    }
    return 0;
  }

  private static void preload(KafkaLog log) {
    RunningWorker.preload();
    log.makeClients();
  }

  private Optional<PeerTls> loadPeerTls() throws IOException {
    Optional<PeerTls> tls = topic.peerTls();
    if (tls.isEmpty() && !http.isOpen && !address.isLoopback()) {
      throw new UsageException(
          address + " can be reached from other hosts; give --peer-cert, or --open to go without.");
    } else if (tls.isEmpty() && !http.isOpen) {
      PeerFiles.requireNoneNeededOnLoopback();
    }
    return tls;
  }

  /**
   * A store that is full or damaged may be the last copy. So it is tried again until either it
   * opens, as when there is room, or all that would replace it has been read back.
   */
  private HashDisk openStore(KafkaSettings kafka, KafkaLog log)
      throws IOException, InterruptedException {
    ReadBack readBack = new ReadBack(log);
    for (; ; Thread.sleep(Duration.ofSeconds(2))) {
      try {
        return HashDisk.open(
            folder.resolve("store"),
            MemoryBounds.diskBytes(),
            doomed -> {
              awaitTopic(kafka);
              Witness.requireReplaceable(doomed, log, readBack, name);
            });
      } catch (LogUnavailable failure) {
        LOG.warn(
            "The store cannot be used, but may be the last copy, so it is kept: {}",
            failure.getMessage());
      }
    }
  }

  private static void awaitTopic(KafkaSettings kafka) {
    try {
      Topic.await(kafka);
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
      throw new FatalException("Stopped while waiting for the log.", stopped);
    }
  }
}
