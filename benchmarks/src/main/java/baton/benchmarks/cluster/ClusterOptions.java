package baton.benchmarks.cluster;

import baton.command.UsageException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** Which cluster a command drives. */
public final class ClusterOptions {
  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Start a cluster of N workers and three log nodes on this host (default: 4).")
  int workers = 4;

  @Option(names = "--dev", description = "Start the single process of `baton dev` instead.")
  boolean dev;

  @Option(
      names = "--urls",
      split = ",",
      paramLabel = "URL",
      description = "Drive these workers instead. They must run the application.")
  List<URI> urls = List.of();

  @Option(
      names = "--running",
      paramLabel = "DIR",
      description = "Drive the cluster that `baton cluster up` started in DIR instead.")
  Path running;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "An empty folder for what is started, kept afterwards (default: a temporary one).")
  Path folder;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "Use ports from P on (default: a free thousand).")
  int port;

  @Option(
      names = "--up-flag",
      paramLabel = "FLAG",
      description =
          "Hand this to `baton cluster up`, as in --up-flag=--worker-memory=2000. Repeatable.")
  List<String> upFlags = List.of();

  @Option(
      names = "--worker-flag",
      paramLabel = "FLAG",
      description =
          "Hand this to every worker, as in --worker-flag=--set=snapshotMillis=500. Repeatable.")
  List<String> workerFlags = List.of();

  @Option(
      names = "--baton",
      paramLabel = "DIR",
      description =
          "Run the cluster with the built clone or release in DIR, so that one driver can time two versions (default: this one).")
  Path home;

  /** The folder of the Baton that starts, deploys to and stops the cluster. */
  public Path home() {
    if (home != null && !Files.isExecutable(home.resolve("bin/baton"))) {
      throw new UsageException(
          "--baton names a clone or a release, but " + home + " has no bin/baton.");
    }
    return home == null ? BatonCommand.home() : home.toAbsolutePath();
  }

  /** That Baton's own copy, since an older one may be unable to compile ours. */
  public Path example(String name) {
    return BatonCommand.example(home(), name);
  }

  public boolean isLocalCluster() {
    return urls.isEmpty() && !dev;
  }

  /** Whether each call of {@code open} starts an empty cluster. */
  public boolean startsItsOwn() {
    return urls.isEmpty() && running == null;
  }

  /** Only the workers that {@code open} starts will have them. */
  public void addWorkerFlags(List<String> more) {
    workerFlags = Stream.concat(workerFlags.stream(), more.stream()).toList();
  }

  public TargetCluster open(Path app) throws IOException, InterruptedException {
    return open(app, "");
  }

  /** Keeps what it starts in a subfolder of {@code --dir}, so that one run can start several. */
  public TargetCluster open(Path app, String subfolder) throws IOException, InterruptedException {
    if (!urls.isEmpty()) {
      return new TargetCluster.Remote(urls);
    }
    if (running != null) {
      return LocalCluster.runningIn(home(), running);
    }
    int firstPort = port > 0 ? port : FreePortFinder.freeBlock();
    Path kept = folder == null ? null : folder.resolve(subfolder);
    return dev
        ? DevServer.start(home(), app, kept, firstPort, workerFlags)
        : LocalCluster.up(home(), app, workers, kept, firstPort, flagsForUp());
  }

  private List<String> flagsForUp() {
    return Stream.of(upFlags, List.of("--"), workerFlags).flatMap(List::stream).toList();
  }
}
