package baton.cli.cluster;

import baton.command.UsageException;
import baton.server.kafka.status.StatusServer;
import baton.server.net.Address;
import baton.server.tls.AnyCertificate;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts, watches and stops the nodes' processes. */
record NodeProcesses(ClusterFolder folder) {
  private static final Path SETSID = Path.of("/usr/bin/setsid");
  private static final Duration REAPING = Duration.ofSeconds(5);
  private static final Duration LEAVING = Duration.ofSeconds(20);
  private static final int POLL_MILLIS = 50;
  private static final int PROBE_MILLIS = 2_000;

  /** Runs its arguments once it is given a line, and ends if its input does first. */
  private static final List<String> GATE =
      List.of("/bin/sh", "-c", "read -r go && exec \"$@\" </dev/null", "baton");

  /**
   * Starts the nodes that have no pid, and lists all with theirs. None runs before it is listed,
   * whenever this process is killed. They outlive it and its terminal.
   */
  List<NodeEntry> startAndList(List<NodeEntry> nodes) throws IOException {
    Stream<NodeEntry> unstarted = nodes.stream().filter(node -> node.pid() == NodeEntry.NO_PID);
    return startAndList(nodes, unstarted.map(NodeEntry::name).collect(Collectors.toSet()));
  }

  /** Likewise, but starts those that are named. */
  List<NodeEntry> startAndList(List<NodeEntry> nodes, Set<String> names) throws IOException {
    List<NodeEntry> listed = new ArrayList<>(nodes);
    List<Process> held = new ArrayList<>();
    try {
      for (int i = nodes.size() - 1; i >= 0; i--) { // The log nodes are listed last.
        NodeEntry node = nodes.get(i);
        if (names.contains(node.name())) {
          held.add(launch(node));
          listed.set(i, node.withPid(held.getLast().pid()));
        }
      }
      folder.list(listed);
      for (Process process : held) {
        process.getOutputStream().write('\n');
      }
    } finally {
      for (Process process : held) {
        process.getOutputStream().close();
      }
    }
    return listed;
  }

  private Process launch(NodeEntry node) throws IOException {
    Path options = Path.of(System.getProperty("baton.home"), "bin", "jvm");
    List<String> command = new ArrayList<>();
    if (Files.isExecutable(SETSID)) {
      command.add(SETSID.toString());
    }
    command.addAll(GATE);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(node.marker());
    command.add("-Dbaton.home=" + System.getProperty("baton.home"));
    command.add("@" + options.resolve("common.options"));
    command.add("@" + options.resolve(node.role() + ".options"));
    command.addAll(AotCache.of(node.role()).javaOptions());
    command.addAll(node.javaOptions());
    command.addAll(optionsFromEnvironment(node));
    NodeProgram program = NodeProgram.of(node.role());
    command.add(program.mainClass());
    command.addAll(node.arguments());
    Files.createDirectories(Path.of(node.data()));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(folder.outputOf(node).toFile()));
    builder.environment().put("CLASSPATH", program.classPath());
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
    return builder.start();
  }

  static List<String> optionsFromEnvironment(NodeEntry node) {
    String name = "BATON_" + node.role().toUpperCase(Locale.ROOT) + "_JAVA_OPTS";
    String options = System.getenv().getOrDefault(name, "");
    return Stream.of(options.split("\\s+")).filter(option -> !option.isEmpty()).toList();
  }

  /**
   * Gives the workers time for a last snapshot, so that the next start has nothing to replay, and
   * then kills what is left. That takes a majority of the log nodes, if those are the folder's own.
   */
  void stop(List<NodeEntry> nodes) throws InterruptedException {
    List<NodeEntry> log = nodes.stream().filter(node -> node.hasRole(NodeEntry.LOG)).toList();
    List<NodeEntry> workers =
        nodes.stream().filter(node -> node.hasRole(NodeEntry.WORKER)).toList();
    if (log.isEmpty() || 2 * processesOf(log).size() > log.size()) {
      processesOf(workers).forEach(ProcessHandle::destroy);
      await(() -> processesOf(workers).isEmpty(), LEAVING);
    }
    kill(nodes);
  }

  /** Kills outright, which loses nothing, since all that was acknowledged is synced. */
  void kill(List<NodeEntry> nodes) throws InterruptedException {
    List<ProcessHandle> victims = processesOf(nodes);
    victims.forEach(ProcessHandle::destroyForcibly);
    // A container may have nobody to reap them.
    await(() -> victims.stream().noneMatch(ProcessHandle::isAlive), REAPING);
    await(() -> processesOf(nodes).isEmpty(), LEAVING);
    for (NodeEntry node : nodes) {
      if (node.process().isPresent()) {
        throw new UsageException(
            "%s (process %d) has not stopped. It may be another user's, or be stuck on its disk."
                .formatted(node.name(), node.pid()));
      }
    }
  }

  private static List<ProcessHandle> processesOf(List<NodeEntry> nodes) {
    return nodes.stream().flatMap(node -> node.process().stream()).toList();
  }

  private static void await(BooleanSupplier isDone, Duration timeout) throws InterruptedException {
    Instant deadline = Instant.now().plus(timeout);
    while (!isDone.getAsBoolean() && Instant.now().isBefore(deadline)) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Returns false if they do not all serve in time. Fails as soon as one has ended. */
  boolean awaitServing(List<NodeEntry> nodes, Duration timeout)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(timeout);
    List<NodeEntry> waiting = new ArrayList<>(nodes);
    while (!waiting.isEmpty() && Instant.now().isBefore(deadline)) {
      if (isServing(waiting.getFirst())) {
        waiting.removeFirst();
        continue;
      }
      for (NodeEntry node : waiting) {
        if (ProcessHandle.of(node.pid()).isEmpty()) {
          throw new UsageException(
              "%s has stopped: %s (see %s)"
                  .formatted(node.name(), lastWords(node), folder.outputOf(node)));
        }
      }
      Thread.sleep(POLL_MILLIS);
    }
    return waiting.isEmpty();
  }

  static boolean isServing(NodeEntry node) {
    if (node.hasRole(NodeEntry.LOG)) {
      return StatusServer.isServing(Address.parse(node.address()));
    }
    try {
      var probe =
          (HttpURLConnection) URI.create(node.http() + "/readyz?once").toURL().openConnection();
      AnyCertificate.accept(probe);
      probe.setConnectTimeout(PROBE_MILLIS);
      probe.setReadTimeout(PROBE_MILLIS);
      try {
        return probe.getResponseCode() == HttpURLConnection.HTTP_OK;
      } finally {
        probe.disconnect();
      }
    } catch (IOException notYet) {
      return false;
    }
  }

  private String lastWords(NodeEntry node) throws IOException {
    return new String(Files.readAllBytes(folder.outputOf(node)), StandardCharsets.UTF_8)
        .lines()
        .filter(line -> !line.isBlank() && !Character.isWhitespace(line.charAt(0)))
        .reduce("it gave no reason.", (earlier, later) -> later)
        .replaceFirst("^baton: ", "");
  }
}
