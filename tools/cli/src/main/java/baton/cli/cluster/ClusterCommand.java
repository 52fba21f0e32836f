package baton.cli.cluster;

import baton.command.UsageException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton cluster}, and its commands for a cluster that exists. */
@Command(
    name = "cluster",
    description = "Runs a cluster on this host, each node as its own process.",
    subcommands = UpCommand.class)
public final class ClusterCommand {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  @Command(name = "start", description = "Starts one node again, on whatever its folder holds.")
  void start(
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--dir", required = true, paramLabel = "DIR") Path path)
      throws IOException, InterruptedException {
    ClusterFolder folder = ClusterFolder.existing(path);
    NodeProcesses processes = new NodeProcesses(folder);
    List<NodeEntry> nodes;
    NodeEntry node;
    try (Closeable _ = folder.lock()) {
      nodes = new ArrayList<>(folder.nodes());
      int index = nodes.stream().map(NodeEntry::name).toList().indexOf(name);
      if (index < 0) {
        throw new UsageException(
            "There is no node " + name + " in " + path.resolve("cluster.json") + ".");
      }
      if (nodes.get(index).process().isEmpty()) {
        if (folder.isFreshCopy()) {
          nodes.forEach(NodeEntry::requireFreePorts); // Or it would join the original's nodes.
        }
        if (folder.wasLastStartedElsewhere()) {
          KeptSettings.of(folder).requireNoEffectsInACopy();
        }
        if (nodes.get(index).hasRole(NodeEntry.WORKER)) {
          KeptSettings settings = KeptSettings.of(folder);
          settings.requireWhole();
          nodes.set(index, settings.withSecrets(nodes.get(index), System.getenv()));
          settings.save();
        }
        nodes = processes.startAndList(nodes, Set.of(name));
      }
      node = nodes.get(index);
    }
    // With other nodes down it may be unable to serve, and the caller may be about to start them.
    boolean othersRun = nodes.stream().allMatch(n -> n == node || n.process().isPresent());
    boolean serves = processes.awaitServing(List.of(node), othersRun ? TIMEOUT : Duration.ZERO);
    System.out.printf("%s %s, as pid %d%n", name, serves ? "serves" : "is starting", node.pid());
  }

  @Command(name = "down", description = "Stops every node, after a last snapshot. The data stays.")
  void down(@Option(names = "--dir", required = true, paramLabel = "DIR") Path path)
      throws IOException, InterruptedException {
    ClusterFolder folder = ClusterFolder.existing(path);
    try (Closeable _ = folder.lock()) {
      new NodeProcesses(folder).stop(folder.nodes());
    }
  }

  @Command(name = "status", description = "Lists the nodes, and fails unless they all serve.")
  int status(@Option(names = "--dir", required = true, paramLabel = "DIR") Path path)
      throws IOException {
    boolean allServe = true;
    for (NodeEntry node : ClusterFolder.existing(path).nodes()) {
      boolean runs = node.process().isPresent();
      boolean serves = runs && NodeProcesses.isServing(node);
      allServe &= serves;
      System.out.printf(
          "%-12s %-9s %-8s %s%n",
          node.name(),
          serves ? "serving" : runs ? "starting" : "stopped",
          runs ? node.pid() : "-",
          node.http() == null ? node.address() : node.http());
    }
    return allServe ? 0 : 1;
  }
}
