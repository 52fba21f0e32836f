package baton.benchmarks.bench;

import baton.benchmarks.cluster.BatonCommand;
import baton.benchmarks.cluster.ClusterOptions;
import baton.benchmarks.cluster.TargetCluster;
import baton.benchmarks.drive.SendOptions;
import baton.benchmarks.report.BenchReport;
import baton.benchmarks.report.BenchSettings;
import baton.benchmarks.report.Chart;
import baton.benchmarks.report.TextReport;
import baton.command.UsageException;
import baton.workloads.DriverShare;
import baton.workloads.WorkloadSize;
import baton.workloads.profiles.Profile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The flags of {@code baton bench}. They stay stable, so that any two versions can be compared. */
@Command(
    name = "bench",
    sortOptions = false,
    description = "Loads an example application, drives it at fixed rates, and audits it.")
public final class BenchCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--profile",
      paramLabel = "NAME",
      description = "One of ${COMPLETION-CANDIDATES} (default: checkout).")
  Profile profile = Profile.CHECKOUT;

  @Option(
      names = "--rate",
      split = ",",
      paramLabel = "R",
      description = "Requests a second, over all shares. Several are run in turn (default: 10000).")
  List<Integer> rates = List.of(10_000);

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "How long to measure each rate (default: 60).")
  int seconds = 60;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "The population; 1 is 40 million buyers (default: 1).")
  double scale = 1;

  @Option(
      names = "--warmup",
      paramLabel = "S",
      description = "The longest warm-up. It ends sooner if the JIT settles (default: 40).")
  int warmUpSeconds = 40;

  @Option(
      names = "--hot",
      paramLabel = "PERCENT",
      description = "The share of contended requests (default: the profile's).")
  int hotPercent = WorkloadSize.USUAL;

  @Option(
      names = "--batch",
      paramLabel = "N",
      description = "Requests in one HTTP call, at most 100; 1 makes single calls (default: 100).")
  int batchSize = SendOptions.LARGEST_BATCH;

  // Single calls cost several times less in HTTP/2, so turn it on with --batch 1. It is off so that
  // the same flags drive release 0.2.1, and since batches gain nothing. See journal/212-http2.md.
  @Option(names = "--http2", description = "Send over HTTP/2, which suits --batch 1.")
  boolean usesHttp2;

  @Option(
      names = "--fault",
      paramLabel = "WHAT:WHOM@S",
      description =
          "In each run, kill (with its disk), freeze or have leave the hot, leader, worker or log node at second S, as in kill:hot@20. There are also join@S and deploy@S. Several, with commas, are used in turn. Give outside@S for a fault that you cause yourself.")
  String fault;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Decides all keys, IDs and arguments (default: a new one).")
  Long seed;

  @Option(
      names = "--share",
      paramLabel = "I/N",
      description =
          "Be driver I of N, from 0. All need the same flags and --seed, and start together.")
  DriverShare share = DriverShare.WHOLE;

  @Option(
      names = "--merge",
      arity = "1..*",
      paramLabel = "JSON",
      description = "Run nothing, but join the results of all shares.")
  List<Path> merge = List.of();

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Where result.json and chart.svg go (default: run/bench).")
  Path out = Path.of("run", "bench");

  @Option(
      names = "--in-flight",
      paramLabel = "N",
      description =
          "The most unanswered requests of this driver. Later ones queue, and that counts as latency (default: 400000).")
  int inFlight = 400_000;

  @Option(
      names = "--dated-ids",
      description = "Give transfers UUIDv7s for their IDs, which a cluster can let expire.")
  boolean datesIds;

  @Option(
      names = "--bulk",
      paramLabel = "N",
      description = "Entities in each loading or audit request (default: ${DEFAULT-VALUE}).")
  int bulk = WorkloadSize.USUAL_BULK;

  @Option(
      names = "--load-window",
      paramLabel = "N",
      description = "Loading or audit requests in flight (default: by the number of workers).")
  int loadWindow;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "The driver's threads (default: half the cores, and at most 8).")
  int threads = Bench.usualThreads();

  @Mixin ClusterOptions where;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter console = spec.commandLine().getOut();
    BenchReport report = merge.isEmpty() ? run(console) : merged();
    Files.createDirectories(out);
    report.write(out.resolve("result.json"));
    Files.writeString(out.resolve("chart.svg"), Chart.of(report));
    console.println("Wrote result.json and chart.svg in " + out);
    console.println(TextReport.of(report));
    return report.problems().isEmpty() ? 0 : 1;
  }

  private BenchReport run(PrintWriter console) throws IOException, InterruptedException {
    BenchSettings settings = settings();
    LoadSchedule schedule = new LoadSchedule(settings, share);
    console.printf(
        "%s at scale %s, seed %d. Opening the cluster.%n", profile, scale, settings.seed());
    try (TargetCluster cluster =
        where.open(BatonCommand.example(schedule.workload().application()))) {
      return new Bench(schedule, cluster, new ProgressListener.Lines(console)).run();
    }
  }

  private BenchSettings settings() {
    require(batchSize >= 1 && batchSize <= SendOptions.LARGEST_BATCH, "--batch is from 1 to 100.");
    require(rates.stream().allMatch(rate -> rate > 0), "Every --rate must be above 0.");
    require(
        seconds > 0 && warmUpSeconds >= 0, "--seconds must be above 0, and --warmup not below.");
    require(scale > 0 && scale <= 16, "--scale must be above 0, and at most 16.");
    require(hotPercent >= WorkloadSize.USUAL && hotPercent <= 100, "--hot is from 0 to 100.");
    require(
        bulk > 0 && inFlight > 0 && threads > 0,
        "--bulk, --in-flight and --threads must be above 0.");
    require(
        !datesIds || profile.name().startsWith("TRANSFERS"),
        "--dated-ids is only for the profiles of transfers, whose audits do not use IDs.");
    require(share.count() == 1 || seed != null, "Drivers that --share a run need a common --seed.");
    require(
        fault == null
            || Stream.of(fault.split(","))
                .allMatch(each -> BenchFault.parse(each).second() < seconds),
        "The --fault must come before the run ends.");
    long chosenSeed = seed != null ? seed : new SecureRandom().nextLong(1L << 48);
    return new BenchSettings(
        profile,
        chosenSeed,
        scale,
        hotPercent,
        rates,
        seconds,
        warmUpSeconds,
        batchSize,
        fault,
        share.count(),
        new BenchSettings.Driver(threads, inFlight, bulk, loadWindow, datesIds, usesHttp2));
  }

  private BenchReport merged() throws IOException {
    List<BenchReport> parts = new ArrayList<>();
    for (Path file : merge) {
      parts.add(BenchReport.read(file));
    }
    return parts.stream().reduce(BenchReport::plus).orElseThrow();
  }

  private static void require(boolean condition, String sentence) {
    if (!condition) {
      throw new UsageException(sentence);
    }
  }
}
