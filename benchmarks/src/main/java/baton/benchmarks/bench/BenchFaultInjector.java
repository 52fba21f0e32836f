package baton.benchmarks.bench;

import baton.benchmarks.cluster.Folders;
import baton.benchmarks.cluster.HttpGets;
import baton.benchmarks.cluster.LocalCluster;
import baton.benchmarks.cluster.Metrics;
import baton.benchmarks.cluster.NodeProcess;
import baton.benchmarks.cluster.TargetCluster;
import baton.benchmarks.report.FaultSpan;
import baton.command.UsageException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Function;

/** Causes one run's fault, and leaves it in force until the run is over. */
final class BenchFaultInjector {
  private static final Duration RETURN_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);
  private static final int MAX_LOOKS = 100;

  private interface PlannedWork {
    void run() throws IOException, InterruptedException;
  }

  private final BenchFault fault;
  private final TargetCluster cluster;
  private final Redeployment redeployment;
  private final SplittableRandom random;
  private final ProgressListener progress;
  private NodeProcess victim;
  private Noise noise;
  private long struckNanos;

  /** Gives the moment at which planned work ended. */
  private Future<Long> planned;

  /** The seed decides the victim, where there is a choice, and the times of noise. */
  BenchFaultInjector(
      BenchFault fault,
      TargetCluster cluster,
      Redeployment redeployment,
      long seed,
      ProgressListener progress) {
    this.fault = fault;
    this.cluster = cluster;
    this.redeployment = redeployment;
    this.progress = progress;
    random = new SplittableRandom(seed);
  }

  /** Call it before the run's traffic starts. */
  void prepare() throws IOException, InterruptedException {
    boolean needsNodes = fault.harm() != BenchFault.Harm.OUTSIDE && !fault.isFlood();
    if (needsNodes && !(cluster instanceof LocalCluster)) {
      throw new UsageException("Only a cluster on this host can be harmed. Use --fault outside@S.");
    }
    if (fault.harm() == BenchFault.Harm.JOIN) {
      victim = choose(BenchFault.Victim.WORKER, null);
      victim.askToLeave();
      victim.awaitEnd();
    }
  }

  boolean isDueAt(int second) {
    return fault.second() == second;
  }

  /** Planned work only begins now. */
  void strike(String hottestKey) throws IOException, InterruptedException {
    victim = fault.victim() == null ? victim : choose(fault.victim(), hottestKey);
    struckNanos = System.nanoTime();
    switch (fault.harm()) {
      case KILL -> {
        victim.kill();
        Folders.empty(victim.folder());
        progress.alarm("Killed " + describeVictim() + ", and emptied its disk.");
      }
      case FREEZE -> {
        victim.freeze();
        progress.alarm("Froze " + describeVictim() + ".");
      }
      case NOISE -> {
        noise = new Noise(victim.pid(), random.split());
        progress.alarm("Noise begins at " + describeVictim() + ".");
      }
      case LEAVE -> {
        victim.askToLeave();
        begin("Stopping " + describeVictim(), victim::awaitEnd);
      }
      case JOIN -> begin("Starting " + victim.name(), () -> ((LocalCluster) cluster).start(victim));
      case DEPLOY -> begin("Deploying", () -> redeployment.deployTo(cluster.urls().getFirst()));
      case FLOOD -> progress.alarm("The rate rises to %,d/s.".formatted(fault.floodRate()));
      case OUTSIDE -> progress.alarm("The fault from outside is due now.");
    }
  }

  /** Waits for planned work, and returns when the fault acted in the run that began then. */
  FaultSpan span(long zeroNanos, int runSeconds) throws IOException, InterruptedException {
    double struck = (struckNanos - zeroNanos) / 1e9;
    FaultSpan.Kind kind = fault.kind();
    return switch (kind) {
      case SUDDEN -> new FaultSpan(kind, struck, struck);
      case PLANNED -> new FaultSpan(kind, struck, (plannedEndNanos() - zeroNanos) / 1e9);
      case NOISE -> new FaultSpan(kind, struck, runSeconds);
      case FLOOD -> new FaultSpan(kind, fault.second(), fault.second() + BenchFault.FLOOD_SECONDS);
    };
  }

  /** Leaves no process stopped. */
  void thaw() throws IOException, InterruptedException {
    if (noise != null) {
      progress.note(
          "%s was stopped for %.0f%% of the time.".formatted(victim.name(), 100 * noise.end()));
    } else if (victim != null) {
      victim.thaw();
    }
  }

  /** Makes the cluster whole again, for the next run. Call it after {@link #thaw}. */
  void mend() throws IOException, InterruptedException {
    if (victim != null && cluster instanceof LocalCluster local) {
      local.start(victim);
      HttpGets.awaitReady(cluster.urls(), RETURN_TIMEOUT);
      progress.note(victim.name() + " is back.");
    }
  }

  private void begin(String what, PlannedWork work) {
    FutureTask<Long> task =
        new FutureTask<>(
            () -> {
              work.run();
              return System.nanoTime();
            });
    Thread.ofPlatform().daemon().start(task);
    planned = task;
    progress.alarm(what + ".");
  }

  private long plannedEndNanos() throws IOException, InterruptedException {
    try {
      return planned.get();
    } catch (ExecutionException failure) {
      throw new IOException(failure.getCause().getMessage(), failure);
    }
  }

  /** The hottest key is null while there is no traffic. */
  private NodeProcess choose(BenchFault.Victim whom, String hottestKey)
      throws IOException, InterruptedException {
    return switch (whom) {
      case HOT -> showing(metrics -> hostIn(metrics, hottestKey), whom);
      case LEADER -> showing(BenchFaultInjector::leaderIn, whom);
      case WORKER -> ordinaryWorker(hottestKey);
      case LOG -> anyOf(cluster.nodes().stream().filter(node -> !node.isWorker()).toList());
    };
  }

  private NodeProcess ordinaryWorker(String hottestKey) throws IOException {
    Metrics metrics = Metrics.scrape(cluster.urls());
    List<Optional<URI>> special =
        List.of(
            leaderIn(metrics),
            Optional.ofNullable(hottestKey).flatMap(key -> hostIn(metrics, key)));
    List<NodeProcess> workers = cluster.nodes().stream().filter(NodeProcess::isWorker).toList();
    List<NodeProcess> ordinary =
        workers.stream().filter(node -> !special.contains(Optional.of(node.http()))).toList();
    return anyOf(ordinary.isEmpty() ? workers : ordinary);
  }

  private NodeProcess anyOf(List<NodeProcess> nodes) {
    return nodes.get(random.nextInt(nodes.size()));
  }

  private static Optional<URI> leaderIn(Metrics metrics) {
    return metrics.highest(series -> Metrics.bare(series).equals("baton_leader"));
  }

  private static Optional<URI> hostIn(Metrics metrics, String key) {
    return metrics.highest(
        series -> series.contains("\"" + key + "\"") || series.contains("/" + key + "\""));
  }

  /** It may take several looks, since a worker's hottest keys are only a recent sample. */
  private NodeProcess showing(Function<Metrics, Optional<URI>> worker, BenchFault.Victim whom)
      throws IOException, InterruptedException {
    for (int look = 0; look < MAX_LOOKS; look++) {
      Optional<URI> url = worker.apply(Metrics.scrape(cluster.urls()));
      for (NodeProcess node : cluster.nodes()) {
        if (url.isPresent() && url.get().equals(node.http())) {
          return node;
        }
      }
      Thread.sleep(BETWEEN_LOOKS);
    }
    throw new UsageException("No worker's /metrics shows it to be " + whom + ".");
  }

  private String describeVictim() {
    return victim.name()
        + switch (fault.victim()) {
          case HOT -> ", which held the hottest object";
          case LEADER -> ", the leader";
          case WORKER, LOG -> "";
        };
  }
}
