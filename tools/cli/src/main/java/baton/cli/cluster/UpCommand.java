package baton.cli.cluster;

import baton.cli.compile.CompiledApplication;
import baton.command.Flags;
import baton.command.UsageException;
import baton.engine.cluster.port.Log;
import baton.server.kafka.KafkaSettings;
import baton.server.net.Address;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baton cluster up}. */
@Command(
    name = "up",
    showDefaultValues = true,
    description =
        "Starts every node, and returns when they serve. On a used folder it resumes, with the flags that it had before and the application that the log holds.")
final class UpCommand implements Callable<Integer> {
  private static final int LOG_NODE_COUNT = 3;
  private static final int MAX_WORKERS = 4_096;
  private static final Duration USUAL_START = Duration.ofSeconds(10);

  @Parameters(
      index = "0",
      paramLabel = "APP",
      converter = Flags.ClassPathConverter.class,
      description = "Sources, classes or a jar.")
  Path application;

  @Parameters(
      index = "1..*",
      paramLabel = "WORKER_FLAG",
      description = "After --, flags for every `baton worker`. Log nodes get the --peer- ones too.")
  List<String> workerFlags = new ArrayList<>();

  @Option(names = "--workers", paramLabel = "N", description = "Workers on this host.")
  int workerCount = 3;

  @Option(
      names = "--log-only",
      description =
          "Start no workers yet, so that `baton restore` or `baton init` can fill the log.")
  boolean isLogOnly;

  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "All nodes' data.")
  Path path;

  @Option(
      names = "--port",
      paramLabel = "P",
      converter = Flags.PortConverter.class,
      description = "The first of 1,000 ports. Worker i serves HTTP on P+i.")
  int port = 8080;

  @Option(
      names = "--worker-memory",
      paramLabel = "MB",
      description = "All that one worker may use; by default its share of this host.")
  Integer megabytesEach;

  @Option(
      names = "--large-workers",
      paramLabel = "N",
      description = "Give the last N workers 4,096 MB instead, so that they take the hottest work.")
  int largeWorkerCount;

  @Option(
      names = "--log",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Use these log nodes, or this Kafka, and start only workers.")
  List<Address> remoteLog;

  @Option(names = "--host", description = "The name by which other hosts reach this one.")
  String host = "127.0.0.1";

  @Option(
      names = "--open",
      description = "Allow a --host that other hosts can reach, without --peer-cert.")
  boolean open;

  @Option(
      names = "--first-worker",
      paramLabel = "I",
      description = "Name the workers from worker-I on, so that hosts do not clash.")
  int firstWorker;

  @Option(
      names = "--total-workers",
      paramLabel = "N",
      description = "Workers on all hosts together; by default those on this one.")
  Integer totalWorkerCount;

  @Option(
      names = "--zone",
      split = ",",
      paramLabel = "NAME",
      description = "This host's zone. Several are given to its workers and log nodes in turn.")
  List<String> zones = new ArrayList<>();

  @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long to wait.")
  int timeoutSeconds = 570;

  @Spec CommandSpec spec;

  private List<String> peerFlags;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkFlags();
    ClusterFolder.requireNoDevData(path);
    ClusterFolder folder = ClusterFolder.create(path);
    NodeProcesses processes = new NodeProcesses(folder);
    List<NodeEntry> nodes;
    FirstStart firstStart;
    Path jar;
    KafkaSettings kafka;
    try (Closeable _ = folder.lock()) {
      boolean isNew = FirstStart.isUnused(folder);
      KeptSettings settings = resolveSettings(folder);
      kafka = settings.topicOptions().at(logAddresses());
      List<NodeEntry> wanted =
          Stream.concat(isLogOnly ? Stream.empty() : workers(folder), logNodes(folder)).toList();
      requireSameLog(folder.nodes(), wanted);
      if (!isLogOnly) {
        requireProperValues(wanted.getFirst(), folder);
      }
      firstStart = new FirstStart(folder);
      jar =
          isNew || firstStart.isUnfinished()
              ? CompiledApplication.in(folder.path(), application).jar()
              : CompiledApplication.jarToResume(folder.path(), application);
      nodes = stopUnwanted(wanted, processes);
      if (isLogOnly) {
        firstStart.end(); // Or a restore that failed would be followed by an empty cluster.
      } else if (isNew && remoteLog == null) {
        firstStart.begin();
      }
      settings.save();
      nodes = processes.startAndList(nodes);
    }
    if (!peerFlags.isEmpty()) {
      System.out.println("Commands that use the log need " + String.join(" ", peerFlags));
    }
    if (isLogOnly) {
      System.out.println("The log nodes are starting at " + Flags.joined(logAddresses()));
      return 0;
    }
    Instant deadline = Instant.now().plusSeconds(timeoutSeconds);
    List<NodeEntry> logNodes = nodes.stream().filter(node -> node.hasRole(NodeEntry.LOG)).toList();
    awaitServing(processes, logNodes, deadline);
    boolean isResumed = !(firstStart.isUnfinished() && firstStart.finish(kafka, jar, deadline));
    if (!processes.awaitServing(nodes, USUAL_START) && FirstStart.isEmpty(kafka)) {
      throw new UsageException("The workers wait for %s: %s.".formatted(kafka, Log.IS_EMPTY));
    }
    awaitServing(processes, nodes, deadline);
    if (new OutdatedCode(nodes.getFirst(), workerFlags, Duration.ofSeconds(timeoutSeconds))
        .replaceBy(jar)) {
      System.out.println("Compiled the cluster's application again, with this version of Baton.");
    }
    System.out.printf("%d workers serve, the first at %s%n", workerCount, nodes.getFirst().http());
    if (isResumed) {
      System.out.printf(
          "They run the application in the cluster's log. To replace it: baton deploy %s --dir %s%n",
          application, path);
    }
    return 0;
  }

  /**
   * A worker would refuse a wrong value too, but only after the running ones were stopped. Asking
   * for its heap takes a process, so that is done only if there are nodes to stop.
   */
  private static void requireProperValues(NodeEntry worker, ClusterFolder folder)
      throws IOException, InterruptedException {
    boolean isRunning = folder.nodes().stream().anyMatch(node -> node.process().isPresent());
    ServiceLoader.load(WorkerFlagCheck.class)
        .findFirst()
        .orElseThrow()
        .requireProperValues(
            worker.arguments().stream().skip(1).toList(),
            isRunning ? HeapProbe.bytesOf(worker) : Long.MAX_VALUE);
  }

  private void awaitServing(NodeProcesses processes, List<NodeEntry> nodes, Instant deadline)
      throws IOException, InterruptedException {
    if (!processes.awaitServing(nodes, Duration.between(Instant.now(), deadline))) {
      throw new UsageException(
          "The nodes run, but do not all serve after %d s; see %s."
              .formatted(timeoutSeconds, processes.folder().path().resolve("output")));
    }
  }

  private void checkFlags() {
    if (workerCount < 1 || workerCount > MAX_WORKERS) {
      throw new UsageException("--workers must be from 1 to " + MAX_WORKERS + ".");
    }
    if (port < 1 || new NodePorts(port).last(workerCount) > Address.LAST_PORT) {
      throw new UsageException("--port " + port + " leaves too few ports below 65536.");
    }
    if (megabytesEach != null && megabytesEach < HostResources.MIN_WORKER_MEGABYTES) {
      throw new UsageException(
          "--worker-memory must be at least " + HostResources.MIN_WORKER_MEGABYTES + ".");
    }
  }

  /** Fills in what this command leaves out from what the folder has kept. */
  private KeptSettings resolveSettings(ClusterFolder folder)
      throws IOException, InterruptedException {
    KeptSettings settings = KeptSettings.of(folder);
    Set<String> leftOut = settings.keys();
    Map<String, String> given = new HashMap<>();
    for (OptionSpec option : spec.commandLine().getParseResult().matchedOptions()) {
      given.put(option.longestName(), textOf(option.getValue()));
      leftOut.remove(
          option.longestName().equals(KeptFlags.LOG)
              ? KeptFlags.LOG
              : KeptFlags.UP + option.longestName());
    }
    leftOut.removeAll(KeptFlags.parse(workerFlags, _ -> {}).keySet());
    settings.takeOwn(given).forEach(this::setAsKept);
    checkFlags();
    if (!leftOut.isEmpty()) {
      System.out.printf(
          "As before, by %s: %s%n",
          KeptSettings.FILE, String.join(", ", leftOut).replace(KeptFlags.UP + "--", "--"));
    }
    String log = remoteLog == null ? null : Flags.joined(remoteLog);
    workerFlags = new ArrayList<>(settings.take(log, workerFlags, System.getenv()));
    remoteLog =
        settings.remoteLog().map(all -> all.stream().map(Address::parse).toList()).orElse(null);
    if (new Address(host, port).isLoopback()) {
      if (remoteLog == null) {
        settings.protectLogIfNeeded();
      }
    } else if (!open && settings.peerFlags().isEmpty()) {
      throw new UsageException(
          host
              + " can be reached from other hosts; give --peer-cert after --, or --open to go without.");
    }
    workerFlags.addAll(settings.workerFlags());
    if (open) {
      workerFlags.remove(KeptFlags.OPEN); // Every node gets it, and takes it only once.
    }
    if (!new Address(host, port).isLoopback() && !isLogOnly && !workersServeOtherHosts()) {
      throw new UsageException(
          "The workers would serve HTTP on loopback only, and not on %s; give --open, or after -- a call token with --tls-cert or --listen."
              .formatted(host));
    }
    peerFlags = settings.peerFlags();
    return settings;
  }

  private static String textOf(Object value) {
    return value instanceof List<?> list
        ? list.stream().map(Object::toString).collect(Collectors.joining(","))
        : value.toString();
  }

  private void setAsKept(String flag, String text) {
    OptionSpec option = spec.findOption(flag);
    try {
      option.setValue(
          option.type() == List.class
              ? List.of(text.split(","))
              : option.type() == String.class
                  ? text
                  : option.type() == boolean.class ? Boolean.valueOf(text) : Integer.valueOf(text));
    } catch (NumberFormatException _) {
      throw new UsageException(
          "%s must give %s a whole number, not %s."
              .formatted(path.resolve(KeptSettings.FILE), flag, text));
    }
  }

  private boolean workersServeOtherHosts() {
    return open
        || workerFlags.contains("--open")
        || workerFlags.contains("--listen")
        || workerFlags.containsAll(List.of("--call-token-file", "--tls-cert"));
  }

  /** Returns the wanted nodes. Those that already run as wanted have their pids. */
  private static List<NodeEntry> stopUnwanted(List<NodeEntry> wanted, NodeProcesses processes)
      throws IOException, InterruptedException {
    List<NodeEntry> kept = new ArrayList<>(processes.folder().nodes());
    kept.removeIf(node -> node.process().isEmpty());
    List<NodeEntry> unwanted =
        kept.stream().filter(node -> !wanted.contains(node.withPid(NodeEntry.NO_PID))).toList();
    kept.removeAll(unwanted);
    List<NodeEntry> nodes = wanted.stream().map(node -> named(kept, node).orElse(node)).toList();
    List<NodeEntry> unstarted =
        nodes.stream().filter(node -> node.pid() == NodeEntry.NO_PID).toList();
    Set<Integer> freed =
        unwanted.stream().flatMap(NodeEntry::ports).map(Address::port).collect(Collectors.toSet());
    // The other ports are tried first, so that a refusal leaves the cluster running.
    unstarted.stream()
        .flatMap(NodeEntry::ports)
        .filter(address -> !freed.contains(address.port()))
        .forEach(address -> Flags.requireFreePorts(address, 1));
    processes.kill(unwanted);
    unstarted.forEach(NodeEntry::requireFreePorts);
    return nodes;
  }

  private static Optional<NodeEntry> named(List<NodeEntry> nodes, NodeEntry like) {
    return nodes.stream().filter(node -> node.name().equals(like.name())).findAny();
  }

  /** Kafka's controllers keep each other's addresses in their log. */
  private void requireSameLog(List<NodeEntry> before, List<NodeEntry> wanted) {
    for (NodeEntry node : before) {
      Optional<String> address = named(wanted, node).map(NodeEntry::address);
      if (node.hasRole(NodeEntry.LOG) && !address.equals(Optional.of(node.address()))) {
        Address first = Address.parse(node.address());
        throw new UsageException(
            "The log in %s cannot move: use --host %s --port %d as before, and no --log."
                .formatted(path, first.host(), first.port() - new NodePorts(0).log(0)));
      }
    }
  }

  private List<Address> logAddresses() {
    return remoteLog != null
        ? remoteLog
        : IntStream.range(0, LOG_NODE_COUNT)
            .mapToObj(node -> new Address(host, new NodePorts(port).log(node)))
            .toList();
  }

  private Stream<NodeEntry> logNodes(ClusterFolder folder) {
    List<String> options = HostResources.thisOne().logOptions();
    return IntStream.range(0, remoteLog == null ? LOG_NODE_COUNT : 0)
        .mapToObj(
            index -> {
              String data = folder.dataOf("log-" + index).toString();
              String address = logAddresses().get(index).toString();
              List<String> arguments = commonArguments("log", index, address, data);
              arguments.addAll(peerFlags);
              return new NodeEntry(
                  "log-" + index,
                  NodeEntry.LOG,
                  NodeEntry.NO_PID,
                  data,
                  null,
                  address,
                  options,
                  arguments);
            });
  }

  private Stream<NodeEntry> workers(ClusterFolder folder) {
    HostResources machine = HostResources.thisOne();
    int megabytes = megabytesEach == null ? machine.megabytesForEachOf(workerCount) : megabytesEach;
    List<String> usual = machine.workerOptions(workerCount, megabytes);
    List<String> large = machine.largeWorkerOptions();
    return IntStream.range(0, workerCount)
        .mapToObj(
            index -> worker(folder, index, index < workerCount - largeWorkerCount ? usual : large));
  }

  private NodeEntry worker(ClusterFolder folder, int index, List<String> options) {
    NodePorts ports = new NodePorts(port);
    String name = "worker-" + (firstWorker + index);
    String data = folder.dataOf(name).toString();
    String address = new Address(host, ports.peer(index)).toString();
    int total = totalWorkerCount == null ? workerCount : totalWorkerCount;
    List<String> arguments = commonArguments("worker", index, address, data);
    arguments.addAll(List.of("--name", name, "--port", Integer.toString(ports.http(index))));
    arguments.addAll(List.of("--expect-workers", Integer.toString(total)));
    arguments.addAll(HostResources.thisOne().workerFlags(workerCount));
    arguments.addAll(workerFlags);
    boolean secure = workerFlags.stream().anyMatch(flag -> flag.startsWith("--tls-cert"));
    String http = (secure ? "https://" : "http://") + new Address(host, ports.http(index));
    return new NodeEntry(
        name, NodeEntry.WORKER, NodeEntry.NO_PID, data, http, address, options, arguments);
  }

  private List<String> commonArguments(String command, int index, String address, String data) {
    String log = Flags.joined(logAddresses());
    List<String> arguments =
        new ArrayList<>(List.of(command, "--address", address, "--log", log, "--dir", data));
    if (!zones.isEmpty()) {
      arguments.addAll(List.of("--zone", zones.get(index % zones.size())));
    }
    if (open) {
      arguments.add("--open");
    }
    return arguments;
  }
}
