package baton.benchmarks.bench;

import baton.benchmarks.cluster.ClusterOptions;
import baton.benchmarks.cluster.TargetCluster;
import baton.benchmarks.drive.SendOptions;
import baton.benchmarks.report.BenchReport;
import baton.benchmarks.report.BenchSettings;
import baton.benchmarks.report.BenchSettings.Opening;
import baton.benchmarks.report.Chart;
import baton.benchmarks.report.SweepChart;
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
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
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
  private static final int USUAL_RATE = 10_000;
  private static final int USUAL_WARM_UP_SECONDS = 40;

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
      description =
          "Requests a second, over all shares. Several are run in turn (default: 10000, or 213000 for an opening).")
  List<Integer> rates;

  @Option(
      names = "--seconds",
      split = ",",
      paramLabel = "S",
      description =
          "How long to measure each rate. Of several, the last holds for all further rates (default: 60).")
  List<Integer> seconds = List.of(60);

  @Option(
      names = "--opening",
      arity = "0..1",
      fallbackValue = "start",
      paramLabel = "start|deploy",
      description =
          "Make the first run a step from quiet to its rate, two minutes after the cluster's start, or after a deploy.")
  String opensAfter;

  @Option(
      names = "--idle",
      paramLabel = "S",
      description =
          "The time from that start or deploy to the opening. The rules ask for the default (${DEFAULT-VALUE}).")
  int idleSeconds = Opening.IDLE_SECONDS;

  @Option(
      names = "--driver-warmup",
      paramLabel = "S",
      description =
          "Before an opening, how long the driver warms itself on a `baton dev` of its own (default: ${DEFAULT-VALUE}).")
  int driverWarmUpSeconds = 6;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "The population; 1 is 40 million buyers (default: 1).")
  double scale = 1;

  @Option(
      names = "--warmup",
      paramLabel = "S",
      description =
          "The longest warm-up, at the first rate. It ends sooner if the JIT settles (default: 40, and none for an opening after a start).")
  Integer warmUpSeconds;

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
      names = "--whole-posts",
      description = "Have each batch answered as one array, and not reply by reply.")
  boolean waitsForWholePosts;

  @Option(
      names = "--fault",
      paramLabel = "WHAT:WHOM@S",
      description =
          "In each run, kill (with its disk), freeze, add noise to or have leave the hot, leader, worker or log node at second S, as in kill:hot@20 or noise:log@20. There are also join@S, deploy@S, flood:RATE@S and none. Several, with commas, are used in turn. Give outside@S for a fault that you cause yourself.")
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
      description = "Where result.json, chart.svg and a sweep's sweep.svg go (default: run/bench).")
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
    Optional<String> sweep = SweepChart.of(report);
    if (sweep.isPresent()) {
      Files.writeString(out.resolve("sweep.svg"), sweep.get());
    } else {
      Files.deleteIfExists(out.resolve("sweep.svg"));
    }
    console.println(
        "Wrote result.json"
            + (sweep.isPresent() ? ", sweep.svg" : "")
            + " and chart.svg in "
            + out);
    console.println(TextReport.of(report));
    return report.problems().isEmpty() ? 0 : 1;
  }

  private BenchReport run(PrintWriter console) throws IOException, InterruptedException {
    BenchSettings settings = settings();
    checkFaults(settings);
    LoadSchedule schedule = new LoadSchedule(settings, share);
    Path app = where.example(schedule.workload().application());
    if (settings.opening() != null && driverWarmUpSeconds > 0) {
      console.println("Warming the driver, on a process of its own.");
      DriverWarmUp.run(settings, driverWarmUpSeconds);
    }
    console.printf(
        "%s at scale %s, seed %d. Opening the cluster.%n", profile, scale, settings.seed());
    try (TargetCluster cluster = where.open(app)) {
      return new Bench(
              schedule,
              cluster,
              new Redeployment(where.home(), app),
              new ProgressListener.Lines(console))
          .run();
    }
  }

  private BenchSettings settings() {
    Opening opening = opening();
    boolean startsCold = opening != null && opening.after() == Opening.After.START;
    int warmUp = warmUpSeconds != null ? warmUpSeconds : startsCold ? 0 : USUAL_WARM_UP_SECONDS;
    List<Integer> offered =
        rates != null ? rates : List.of(opening == null ? USUAL_RATE : Opening.RATE);
    require(!startsCold || warmUp == 0, "An opening after a start has no --warmup.");
    require(batchSize >= 1 && batchSize <= SendOptions.LARGEST_BATCH, "--batch is from 1 to 100.");
    require(offered.stream().allMatch(rate -> rate > 0), "Every --rate must be above 0.");
    require(
        seconds.stream().allMatch(each -> each > 0) && warmUp >= 0,
        "--seconds must be above 0, and --warmup not below.");
    require(scale > 0 && scale <= 16, "--scale must be above 0, and at most 16.");
    require(hotPercent >= WorkloadSize.USUAL && hotPercent <= 100, "--hot is from 0 to 100.");
    require(
        bulk > 0 && inFlight > 0 && threads > 0,
        "--bulk, --in-flight and --threads must be above 0.");
    require(
        !datesIds || profile.name().startsWith("TRANSFERS"),
        "--dated-ids is only for the profiles of transfers, whose audits do not use IDs.");
    require(share.count() == 1 || seed != null, "Drivers that --share a run need a common --seed.");
    long chosenSeed = seed != null ? seed : new SecureRandom().nextLong(1L << 48);
    return new BenchSettings(
        profile,
        chosenSeed,
        scale,
        hotPercent,
        offered,
        seconds,
        warmUp,
        batchSize,
        fault,
        opening,
        share.count(),
        new BenchSettings.Driver(
            threads, inFlight, bulk, loadWindow, datesIds, usesHttp2, !waitsForWholePosts));
  }

  /** Null if none was asked for. */
  private Opening opening() {
    if (opensAfter == null) {
      return null;
    }
    require(opensAfter.matches("start|deploy"), "An --opening follows a start or a deploy.");
    require(
        idleSeconds >= 0 && driverWarmUpSeconds >= 0,
        "--idle and --driver-warmup must not be below 0.");
    return new Opening(
        Opening.After.valueOf(opensAfter.toUpperCase(Locale.ROOT)),
        idleSeconds,
        where.startsItsOwn());
  }

  private void checkFaults(BenchSettings settings) {
    for (int number = 0; number < settings.rates().size(); number++) {
      if (settings.faultOfRun(number).map(BenchFault::parse).orElse(null)
          instanceof BenchFault each) {
        int leftSeconds = settings.secondsOfRun(number) - each.second();
        require(leftSeconds > 0, "The --fault must come before the run ends.");
        if (each.isFlood()) {
          require(
              leftSeconds >= BenchFault.FLOOD_SECONDS,
              "A flood lasts " + BenchFault.FLOOD_SECONDS + " s, which its run must have left.");
          require(
              each.floodRate() > settings.rates().get(number),
              "A flood's rate must be above its run's.");
          require(!datesIds, "A flood cannot have --dated-ids.");
        }
      }
    }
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
