package baton.benchmarks.bench;

import baton.benchmarks.cluster.Folders;
import baton.benchmarks.cluster.HttpGets;
import baton.benchmarks.cluster.LocalCluster;
import baton.benchmarks.cluster.Metrics;
import baton.benchmarks.cluster.NodeProcess;
import baton.benchmarks.cluster.TargetCluster;
import baton.command.UsageException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/** Causes one run's fault, and leaves it in force until the run is over. */
final class BenchFaultInjector {
  private static final Duration RETURN_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);
  private static final int MAX_LOOKS = 100;

  private final TargetCluster cluster;
  private final ProgressListener progress;
  private NodeProcess victim;

  BenchFaultInjector(TargetCluster cluster, ProgressListener progress) {
    this.cluster = cluster;
    this.progress = progress;
  }

  /** Returns the moment of the fault. */
  long strike(BenchFault fault, String hottestKey) throws IOException, InterruptedException {
    if (fault.harm() == BenchFault.Harm.OUTSIDE) {
      progress.alarm("The fault from outside is due now.");
      return System.nanoTime();
    }
    if (!(cluster instanceof LocalCluster)) {
      throw new UsageException("Only a cluster on this host can be harmed. Use --fault outside@S.");
    }
    victim = choose(fault.victim(), hottestKey);
    long nanos = System.nanoTime();
    if (fault.harm() == BenchFault.Harm.KILL) {
      victim.kill();
      Folders.empty(victim.folder());
      progress.alarm("Killed " + describe(fault.victim()) + ", and emptied its disk.");
    } else {
      victim.freeze();
      progress.alarm("Froze " + describe(fault.victim()) + ".");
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
    if (victim != null && cluster instanceof LocalCluster local) {
      thaw();
      local.start(victim);
      HttpGets.awaitReady(cluster.urls(), RETURN_TIMEOUT);
      progress.note(victim.name() + " is back.");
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
