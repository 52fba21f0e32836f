package baton.benchmarks.bench;

import baton.benchmarks.cluster.BatonCommand;
import baton.benchmarks.cluster.DevServer;
import baton.benchmarks.cluster.FreePortFinder;
import baton.benchmarks.cluster.LocalCluster;
import baton.benchmarks.cluster.TargetCluster;
import baton.benchmarks.drive.SendOptions;
import baton.benchmarks.report.BenchReport;
import baton.benchmarks.report.BenchSettings;
import baton.command.UsageException;
import baton.workloads.DriverShare;
import baton.workloads.WorkloadSize;
import baton.workloads.profiles.Profile;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A short benchmark that fits any laptop, told as a story. */
@Command(name = "demo", description = "Runs a short ticket on-sale, and audits it.")
public final class DemoCommand implements Callable<Integer> {
  private static final double SCALE = 0.001;
  private static final int WORKERS = 3;
  private static final int WARM_UP_SECONDS = 5;

  @Spec CommandSpec spec;

  @Option(
      names = "--cluster",
      description = "Use three workers and three log nodes, and kill the busiest worker half-way.")
  boolean cluster;

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Checkouts a second (default: by the number of cores).")
  int rate;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "How long the sale lasts (default: 10, or 20 with --cluster).")
  int seconds;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "Use ports from P on (default: a free thousand).")
  int port;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (rate < 0 || seconds < 0) {
      throw new UsageException("--rate and --seconds must be above 0.");
    }
    DemoOutput story = new DemoOutput(spec.commandLine().getOut());
    LoadSchedule schedule = new LoadSchedule(settings(), DriverShare.WHOLE);
    Path app = BatonCommand.example(schedule.workload().application());
    int firstPort = port > 0 ? port : FreePortFinder.freeBlock();
    story.begin(cluster);
    BenchReport report;
    try (TargetCluster running =
        cluster
            ? LocalCluster.up(BatonCommand.home(), app, WORKERS, null, firstPort, List.of())
            : DevServer.start(BatonCommand.home(), app, null, firstPort, List.of())) {
      story.serving(running.urls().getFirst());
      report =
          new Bench(schedule, running, new Redeployment(BatonCommand.home(), app), story).run();
    }
    story.end(report);
    return report.problems().isEmpty() ? 0 : 1;
  }

  private BenchSettings settings() {
    int cores = Runtime.getRuntime().availableProcessors();
    int chosenRate = rate > 0 ? rate : Math.min(20_000, cores * (cluster ? 250 : 1_000));
    int chosenSeconds = seconds > 0 ? seconds : cluster ? 20 : 10;
    return new BenchSettings(
        Profile.CHECKOUT,
        new SecureRandom().nextLong(1L << 48),
        SCALE,
        WorkloadSize.USUAL,
        List.of(chosenRate),
        List.of(chosenSeconds),
        WARM_UP_SECONDS,
        SendOptions.LARGEST_BATCH,
        cluster ? "kill:hot@" + chosenSeconds / 2 : null,
        null,
        1,
        new BenchSettings.Driver(1, 100_000, WorkloadSize.USUAL_BULK, 1_000, false, false, true));
  }
}
