package baton.benchmarks.bench;

import baton.benchmarks.cluster.BatonCommand;
import baton.benchmarks.cluster.Folders;
import baton.benchmarks.cluster.HttpGets;
import baton.benchmarks.cluster.LocalCluster;
import baton.benchmarks.cluster.Metrics;
import baton.benchmarks.cluster.NodeProcess;
import baton.benchmarks.cluster.TargetCluster;
import baton.benchmarks.cluster.TemporaryFolder;
import baton.command.UsageException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Causes one run's fault, and leaves it in force until the run is over. */
final class BenchFaultInjector {
  private static final Duration RETURN_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);
  private static final int MAX_LOOKS = 100;

  private interface PlannedWork {
    void run() throws IOException, InterruptedException;
  }

  private final TargetCluster cluster;
  private final Path application;
  private final ProgressListener progress;
  private NodeProcess victim;
  private Future<?> planned = CompletableFuture.completedFuture(null);

  BenchFaultInjector(TargetCluster cluster, Path application, ProgressListener progress) {
    this.application = application;
    this.cluster = cluster;
    this.progress = progress;
  }

  /** Call it before the run's traffic starts. */
  void prepare(BenchFault fault) throws IOException, InterruptedException {
    if (fault.harm() != BenchFault.Harm.OUTSIDE && !(cluster instanceof LocalCluster)) {
      throw new UsageException("Only a cluster on this host can be harmed. Use --fault outside@S.");
    }
    if (fault.harm() == BenchFault.Harm.JOIN) {
      victim = choose(BenchFault.Victim.WORKER, "");
      victim.askToLeave();
      victim.awaitEnd();
    }
  }

  /** Returns the moment of the fault. Planned work only begins then. */
  long strike(BenchFault fault, String hottestKey) throws IOException, InterruptedException {
    victim = fault.victim() == null ? victim : choose(fault.victim(), hottestKey);
    long nanos = System.nanoTime();
    switch (fault.harm()) {
      case KILL -> {
        victim.kill();
        Folders.empty(victim.folder());
        progress.alarm("Killed " + describe(fault.victim()) + ", and emptied its disk.");
      }
      case FREEZE -> {
        victim.freeze();
        progress.alarm("Froze " + describe(fault.victim()) + ".");
      }
      case LEAVE -> {
        victim.askToLeave();
        begin("Stopping " + describe(fault.victim()), victim::awaitEnd);
      }
      case JOIN -> begin("Starting " + victim.name(), () -> ((LocalCluster) cluster).start(victim));
      case DEPLOY -> begin("Deploying", this::deploy);
      case OUTSIDE -> progress.alarm("The fault from outside is due now.");
    }
    return nanos;
  }

  void thaw() throws IOException, InterruptedException {
    if (victim != null) {
      victim.thaw();
    }
  }

  /** Makes the cluster whole again, for the next run. */
  void mend() throws IOException, InterruptedException {
    try {
      planned.get();
    } catch (ExecutionException failure) {
      throw new IOException(failure.getCause().getMessage(), failure);
    }
    if (victim != null && cluster instanceof LocalCluster local) {
      thaw();
      local.start(victim);
      HttpGets.awaitReady(cluster.urls(), RETURN_TIMEOUT);
      progress.note(victim.name() + " is back.");
    }
  }

  private void begin(String what, PlannedWork work) {
    FutureTask<Void> task =
        new FutureTask<>(
            () -> {
              work.run();
              return null;
            });
    Thread.ofPlatform().daemon().start(task);
    planned = task;
    progress.alarm(what + ".");
  }

  /** The cluster would not switch to the very code that it runs. */
  private void deploy() throws IOException {
    try (TemporaryFolder scratch = new TemporaryFolder(null);
        Stream<Path> sources = Files.walk(application)) {
      Path copy = scratch.folder().resolve("application");
      for (Path source : sources.toList()) {
        Files.copy(source, copy.resolve(application.relativize(source)));
      }
      Files.writeString(
          copy.resolve("BenchEdition.java"),
          "public class BenchEdition { @baton.Workflow public static long number() { return %dL; } }"
              .formatted(System.currentTimeMillis()));
      BatonCommand.run(List.of("deploy", "" + copy, "--url", "" + cluster.urls().getFirst()));
    }
  }

  private NodeProcess choose(BenchFault.Victim whom, String hottestKey)
      throws IOException, InterruptedException {
    return switch (whom) {
      case HOT -> showing(series -> names(series, hottestKey), whom);
      case LEADER -> showing(series -> series.matches("baton_leader(\\{.*)?"), whom);
      case WORKER, LOG -> {
        List<NodeProcess> kind =
            cluster.nodes().stream()
                .filter(node -> node.isWorker() == (whom == BenchFault.Victim.WORKER))
                .toList();
        yield kind.get(ThreadLocalRandom.current().nextInt(kind.size()));
      }
    };
  }

  private static boolean names(String series, String key) {
    return series.contains("\"" + key + "\"") || series.contains("/" + key + "\"");
  }

  /** It may take several looks, since a worker's hottest keys are only a recent sample. */
  private NodeProcess showing(Predicate<String> series, BenchFault.Victim whom)
      throws IOException, InterruptedException {
    for (int look = 0; look < MAX_LOOKS; look++) {
      Optional<URI> url = Metrics.scrape(cluster.urls()).highest(series);
      for (NodeProcess node : cluster.nodes()) {
        if (url.isPresent() && url.get().equals(node.http())) {
          return node;
        }
      }
      Thread.sleep(BETWEEN_LOOKS);
    }
    throw new UsageException("No worker's /metrics shows it to be " + whom + ".");
  }

  private String describe(BenchFault.Victim whom) {
    return victim.name()
        + switch (whom) {
          case HOT -> ", which held the hottest object";
          case LEADER -> ", the leader";
          case WORKER, LOG -> "";
        };
  }
}
