package baton.cli.cluster;

import baton.cli.project.NewCommand;
import baton.command.Flags;
import baton.command.Launcher;
import baton.command.UsageException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code baton aot}. The JVM makes a cache from what one process did, so this takes a worker and a
 * log node through what must be quick: a restart after a crash, traffic and a failover. All other
 * commands share a third cache.
 */
@Command(
    name = "aot",
    showDefaultValues = true,
    description =
        "Makes the JVM's ahead-of-time caches for this installation, with which nodes and commands start sooner."
            + " It runs a small cluster on loopback for about a minute.")
public final class AotCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final String COMMAND = "command";
  private static final int CALLS_IN_A_BATCH = 200;
  private static final int WALLET_COUNT = 50_000;

  /** One payment in this many goes to the same wallet, so that some of them conflict. */
  private static final int HOT_DIVISOR = 3;

  @Option(
      names = "--port",
      paramLabel = "P",
      converter = Flags.PortConverter.class,
      description = "The first of 1,000 free ports.")
  int port = 18_080;

  private final Random random = new Random(1);

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path home = AotCache.of(NodeEntry.LOG).file().getParent();
    if (!Files.isWritable(home)) {
      throw new UsageException("No permission to write the caches to " + home + ".");
    }
    for (String role : List.of(NodeEntry.LOG, NodeEntry.WORKER, COMMAND)) {
      Files.deleteIfExists(AotCache.of(role).file());
    }
    Path scratch = Files.createTempDirectory("baton-aot");
    NodeProcesses processes = new NodeProcesses(ClusterFolder.create(scratch.resolve("cluster")));
    try {
      train(scratch, processes);
    } finally {
      processes.kill(processes.folder().nodes());
    }
    deleteTree(scratch); // After a failure it holds the nodes' output.
    System.out.println("Nodes and commands that start from now on use the caches in " + home);
    return 0;
  }

  private void train(Path scratch, NodeProcesses processes)
      throws IOException, InterruptedException {
    String cluster = processes.folder().path().toString();
    Path project = scratch.resolve("training");
    String sources = project.resolve("src/main/java").toString();
    run(new NewCommand(), project.toString());
    run(
        new ClusterCommand(),
        "up",
        sources,
        "--dir",
        cluster,
        "--port=" + port,
        "--worker-memory=1024");
    sendTraffic(processes.folder().nodes(), Duration.ofSeconds(2));
    trainCommand(scratch, sources, cluster);

    List<NodeEntry> nodes = restartRecording(processes, scratch);
    NodeEntry worker = nodes.getFirst();
    NodeEntry logNode = nodes.getLast();
    sendTraffic(nodes, Duration.ofSeconds(8));
    processes.kill(List.of(nodes.get(1)));
    sendTraffic(List.of(worker), Duration.ofSeconds(4));

    for (NodeEntry recorded : List.of(worker, logNode)) {
      awaitCache(recorded, draftOf(recorded, scratch), processes.folder());
    }
  }

  /** A deploy both compiles and asks a worker, so it loads most of what any command needs. */
  private static void trainCommand(Path scratch, String sources, String cluster)
      throws IOException, InterruptedException {
    Path baton = Path.of(System.getProperty("baton.home"), "bin", "baton");
    Path output = scratch.resolve("deploy.log");
    Path draft = scratch.resolve(COMMAND + ".aot");
    ProcessBuilder deploy =
        new ProcessBuilder(baton.toString(), "deploy", sources, "--dry-run", "--dir", cluster)
            .directory(scratch.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile());
    deploy.environment().put("BATON_NO_BUILD", "1");
    deploy.environment().put("BATON_JAVA_OPTS", "-XX:AOTCacheOutput=" + draft.getFileName());
    if (deploy.start().waitFor() != 0 || !Files.exists(draft)) {
      throw new UsageException("The JVM made no cache for commands; see " + output + ".");
    }
    install(draft, COMMAND);
  }

  /** The first node is a worker, and the last a log node. Those two record what they do. */
  private static List<NodeEntry> restartRecording(NodeProcesses processes, Path scratch)
      throws IOException, InterruptedException {
    List<NodeEntry> nodes = new ArrayList<>(processes.folder().nodes());
    processes.kill(nodes);
    nodes.replaceAll(node -> node.withPid(NodeEntry.NO_PID));
    for (int index : List.of(0, nodes.size() - 1)) {
      NodeEntry node = nodes.get(index);
      nodes.set(index, node.withJavaOption("-XX:AOTCacheOutput=" + draftOf(node, scratch)));
    }
    List<NodeEntry> started = processes.startAndList(nodes);
    if (!processes.awaitServing(started, TIMEOUT)) {
      throw new UsageException(
          "The training cluster does not serve; see " + processes.folder().path());
    }
    return started;
  }

  /** The JVM writes its cache when it ends in an orderly way. */
  private static void awaitCache(NodeEntry node, Path draft, ClusterFolder folder)
      throws IOException {
    node.process()
        .ifPresent(
            process -> {
              process.destroy();
              process
                  .onExit()
                  .completeOnTimeout(process, TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                  .join();
            });
    if (node.process().isPresent() || !Files.exists(draft)) {
      throw new UsageException("The JVM made no cache; see " + folder.outputOf(node) + ".");
    }
    install(draft, node.role());
  }

  private static void install(Path draft, String role) throws IOException {
    Path cache = AotCache.of(role).file();
    Path beside = cache.resolveSibling(cache.getFileName() + ".draft");
    Files.move(draft, beside, StandardCopyOption.REPLACE_EXISTING);
    Files.move(beside, cache, StandardCopyOption.ATOMIC_MOVE);
  }

  private static Path draftOf(NodeEntry node, Path scratch) {
    return scratch.resolve(node.role() + ".aot");
  }

  private void sendTraffic(List<NodeEntry> nodes, Duration duration) {
    List<NodeEntry> workers =
        nodes.stream().filter(node -> node.hasRole(NodeEntry.WORKER)).toList();
    boolean hasCommitted = false;
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (long startNanos = System.nanoTime(); ; ) {
        var replies =
            workers.stream()
                .map(worker -> http.sendAsync(payments(worker), BodyHandlers.ofString()))
                .toList();
        for (var reply : replies) {
          hasCommitted |= reply.join().body().contains("committed");
        }
        long nanos = System.nanoTime() - startNanos;
        if (hasCommitted && nanos >= duration.toNanos()) {
          return;
        } else if (nanos >= TIMEOUT.toNanos()) {
          throw new UsageException("The training cluster commits nothing.");
        }
      }
    }
  }

  private HttpRequest payments(NodeEntry worker) {
    StringJoiner calls = new StringJoiner(",", "[", "]");
    for (int i = 0; i < CALLS_IN_A_BATCH; i++) {
      int payee = i % HOT_DIVISOR == 0 ? 0 : random.nextInt(WALLET_COUNT);
      calls.add(
          """
          {"id":"%s","class":"Payments","method":"pay","args":["w%d","w%d",1]}"""
              .formatted(UUID.randomUUID(), random.nextInt(WALLET_COUNT), payee));
    }
    return HttpRequest.newBuilder(URI.create(worker.http() + "/v1/batch"))
        .header("Content-Type", "application/json")
        .timeout(TIMEOUT)
        .POST(HttpRequest.BodyPublishers.ofString(calls.toString()))
        .build();
  }

  private static void run(Object command, String... arguments) {
    PrintWriter unread = new PrintWriter(Writer.nullWriter());
    if (Launcher.commandLine(command).setOut(unread).execute(arguments) != 0) {
      throw new UsageException("The training cluster could not be started.");
    }
  }

  private static void deleteTree(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }
}
