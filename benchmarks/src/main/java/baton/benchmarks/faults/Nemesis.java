package baton.benchmarks.faults;

import baton.benchmarks.cluster.Folders;
import baton.benchmarks.cluster.LocalCluster;
import baton.benchmarks.cluster.Node;
import baton.benchmarks.cluster.Probes;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Causes one fault at a time, mends it, and waits until every worker serves again. */
final class Nemesis {
  private static final Duration RETURN_PATIENCE = Duration.ofMinutes(3);
  private static final int SHORTEST_MILLIS = 300;
  private static final int LONGEST_MILLIS = 4_000;

  private final LocalCluster cluster;
  private final SplittableRandom random;
  private final PrintWriter console;

  /** Baton survives the loss of one log disk in three, so it is always the same one. */
  private final int unluckyLog;

  Nemesis(LocalCluster cluster, long seed, PrintWriter console) {
    this.cluster = cluster;
    this.console = console;
    random = new SplittableRandom(seed);
    unluckyLog = random.nextInt(Integer.MAX_VALUE);
  }

  void strike(Strike strike) throws IOException, InterruptedException {
    dawdle();
    List<Node> victims = victims(strike);
    long start = System.nanoTime();
    console.println("Fault: " + strike + " " + victims.stream().map(Node::name).toList());
    switch (strike) {
      case KILL, LOG_KILL, BLACKOUT -> kill(victims);
      case PAUSE, LOG_PAUSE -> pause(victims.getFirst());
      case STALE, LOG_STALE -> turnBack(victims.getFirst());
      case WIPE, LOG_WIPE, WIPE_ALL -> {
        kill(victims);
        for (Node victim : victims) {
          Folders.empty(victim.folder());
        }
      }
    }
    revive(victims);
    console.printf("  every worker serves again after %.1f s%n", (System.nanoTime() - start) / 1e9);
  }

  private List<Node> victims(Strike strike) throws IOException {
    List<Node> nodes = cluster.nodes();
    List<Node> workers = nodes.stream().filter(Node::isWorker).toList();
    List<Node> logs = nodes.stream().filter(node -> !node.isWorker()).toList();
    return switch (strike) {
      case KILL, PAUSE, WIPE, STALE -> List.of(workers.get(random.nextInt(workers.size())));
      case LOG_KILL, LOG_PAUSE -> List.of(logs.get(random.nextInt(logs.size())));
      case LOG_WIPE, LOG_STALE -> List.of(logs.get(unluckyLog % logs.size()));
      case WIPE_ALL -> workers;
      case BLACKOUT -> nodes;
    };
  }

  private void kill(List<Node> victims) throws InterruptedException {
    // All are signalled before any is waited for, so that none outlives another by much.
    victims.forEach(Node::signalKill);
    for (Node victim : victims) {
      victim.kill();
    }
    dawdle();
  }

  private void pause(Node victim) throws IOException, InterruptedException {
    victim.freeze();
    try {
      dawdle();
      dawdle();
    } finally {
      victim.thaw();
    }
  }

  private void turnBack(Node victim) throws IOException, InterruptedException {
    Path earlier = cluster.folder().resolve("earlier-disk");
    victim.kill();
    Folders.copy(victim.folder(), earlier);
    revive(List.of(victim));
    Thread.sleep(LONGEST_MILLIS);
    kill(cluster.nodes().stream().filter(node -> node.name().equals(victim.name())).toList());
    Folders.copy(earlier, victim.folder());
    Folders.delete(earlier);
  }

  /** Starts them side by side, since one may be unable to serve without the others. */
  private void revive(List<Node> victims) throws IOException, InterruptedException {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Node> started :
          threads.invokeAll(victims.stream().map(this::starting).toList())) {
        started.get();
      }
    } catch (ExecutionException failure) {
      throw new IOException(failure.getCause().getMessage(), failure);
    }
    Probes.awaitReady(cluster.urls(), RETURN_PATIENCE);
  }

  private Callable<Node> starting(Node node) {
    return () -> {
      cluster.start(node);
      return node;
    };
  }

  private void dawdle() throws InterruptedException {
    Thread.sleep(random.nextInt(SHORTEST_MILLIS, LONGEST_MILLIS));
  }
}
