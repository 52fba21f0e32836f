package baton.benchmarks.mix;

import baton.benchmarks.cluster.ClusterOptions;
import baton.benchmarks.cluster.HttpGets;
import baton.benchmarks.cluster.TargetCluster;
import baton.benchmarks.drive.HttpEncoding;
import baton.benchmarks.drive.RequestLine;
import baton.benchmarks.drive.SendOptions;
import baton.benchmarks.mix.MixSender.Pacing;
import baton.command.UsageException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "mix",
    sortOptions = false,
    description = "Drives mixed traffic at an empty cluster, measures it, and checks every reply.")
public final class MixCommand implements Callable<Integer> {
  /**
   * One mix in the JSON report.
   *
   * @param load null if the run failed before it
   * @param problem null if every request was answered and, if checked, correctly
   */
  record Result(
      String mix,
      long seed,
      int rate,
      int clients,
      int batchSize,
      double warmupShare,
      int workers,
      Measurement load,
      Double percentOfCheckout,
      boolean checked,
      String problem) {}

  private static final String CONTROL = "checkout";
  private static final int CLOSED_LOOP_CLIENTS = 400;
  private static final int OPEN_LOOP_CLIENTS = 4_000;
  private static final Duration START_PATIENCE = Duration.ofMinutes(3);

  @Spec CommandSpec spec;

  @Parameters(
      arity = "1..*",
      paramLabel = "NAME[:COUNT]",
      description =
          "A mix in benchmarks/mixes, or a folder like those. Several are each compared with checkout.")
  List<String> names;

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "Requests in the load, with its warm-up (default: 1000000).")
  int count = 1_000_000;

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Requests a second, in an open loop (default: flat out, in a closed loop).")
  int rate;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "The most calls open at once (default: 400, or 4000 with --rate).")
  int clients;

  @Option(
      names = "--batch",
      paramLabel = "N",
      description = "The most requests in one call, up to 100 (default: 100).")
  int batchSize = SendOptions.LARGEST_BATCH;

  @Option(
      names = "--whole-posts",
      description =
          "Have each call answered as one array, which waits for its slowest entry. Workers of 0.3 always do.")
  boolean waitsForWholePosts;

  @Option(
      names = "--warmup",
      paramLabel = "SHARE",
      description = "Send this share of the load first, unmeasured, as in 0.3 (default: 0).")
  double warmupShare;

  @Option(
      names = "--limit",
      paramLabel = "SECONDS",
      description = "Give up on a phase after this long, and report (default: 120).")
  int limitSeconds = 120;

  @Option(names = "--no-check", description = "Skip the reading back and the serial run.")
  boolean skipsCheck;

  @Option(names = "--no-timed", description = "Leave out the requests that have an \"at\" time.")
  boolean skipsTimed;

  @Option(names = "--seed", paramLabel = "N", description = "Decides the requests (default: 1).")
  long seed = 1;

  @Option(
      names = "--requests",
      paramLabel = "FILE",
      description =
          "Read the requests here, generating them first if missing. An existing folder holds a file for each mix, seed and count.")
  Path cache;

  @Option(names = "--generate-only", description = "Write --requests, and send nothing.")
  boolean generatesOnly;

  @Option(names = "--by-workflow", description = "Also print a line for each workflow.")
  boolean printsWorkflows;

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "The report as JSON (default: run/mix.json).")
  Path out = Path.of("run", "mix.json");

  @Mixin ClusterOptions where;

  @Override
  public Integer call() throws IOException, InterruptedException {
    validate();
    PrintWriter console = spec.commandLine().getOut();
    List<Mix> mixes = mixes();
    if (generatesOnly) {
      for (Mix mix : mixes) {
        console.println(mix.cached(seed, cache));
      }
      return 0;
    }
    Files.createDirectories(out.toAbsolutePath().getParent());
    List<Result> results = new ArrayList<>();
    for (Mix mix : mixes) {
      Result control = results.isEmpty() ? null : results.getFirst();
      results.add(run(mix, results.size(), control));
      print(results.getLast(), console);
      HttpEncoding.JSON.writerWithDefaultPrettyPrinter().writeValue(out.toFile(), results);
    }
    return results.stream().allMatch(result -> result.problem == null) ? 0 : 1;
  }

  private void validate() {
    if (count < 1 || limitSeconds < 1 || rate < 0 || clients < 0) {
      throw new UsageException(
          "--count and --limit must be above 0, and --rate and --clients not below.");
    }
    if (batchSize < 1 || batchSize > SendOptions.LARGEST_BATCH) {
      throw new UsageException("--batch must be from 1 to " + SendOptions.LARGEST_BATCH + ".");
    }
    if (!(warmupShare >= 0 && warmupShare < 1)) {
      throw new UsageException("--warmup is a share of the load, at least 0 and below 1.");
    }
    if (generatesOnly && cache == null) {
      throw new UsageException("--generate-only needs --requests.");
    }
    if (names.size() > 1 && !where.startsItsOwn()) {
      throw new UsageException(
          "Each mix needs an empty cluster with its application, so name only one.");
    }
    if (names.size() > 1 && cache != null && !Files.isDirectory(cache)) {
      throw new UsageException("With several mixes, --requests must be a folder that exists.");
    }
  }

  /** If there are several, the control is among them and comes first. */
  private List<Mix> mixes() {
    List<Mix> mixes = new ArrayList<>(names.stream().map(name -> Mix.named(name, count)).toList());
    if (mixes.size() > 1 && mixes.stream().noneMatch(mix -> mix.name().equals(CONTROL))) {
      mixes.add(Mix.named(CONTROL, count));
    }
    mixes.sort(Comparator.comparing(mix -> !mix.name().equals(CONTROL)));
    return mixes;
  }

  private Result run(Mix mix, int number, Result control) throws IOException, InterruptedException {
    PrintWriter progress = spec.commandLine().getErr();
    progress.println("Getting the requests of " + mix.name() + ".");
    List<RequestLine> lines =
        mix.requests(seed, cache).stream().filter(line -> !(skipsTimed && line.isTimed())).toList();
    int openCalls = clients > 0 ? clients : rate > 0 ? OPEN_LOOP_CLIENTS : CLOSED_LOOP_CLIENTS;
    Pacing pacing = new Pacing(rate, openCalls, batchSize, Duration.ofSeconds(limitSeconds));
    MixRun run = new MixRun(lines, pacing, warmupShare, !skipsCheck, progress::println);
    int workers;
    try (TargetCluster cluster =
        where.open(mix.app(), names.size() > 1 ? number + "-" + mix.name() : "")) {
      HttpGets.awaitReady(cluster.urls(), START_PATIENCE);
      workers = cluster.urls().size();
      run.drive(cluster.urls(), !waitsForWholePosts);
    }
    boolean checked = !skipsCheck && run.problem().isEmpty();
    run.check(mix.app());
    Measurement load = run.measurement().orElse(null);
    Double percent = null;
    if (load != null && control != null && control.problem == null) {
      percent = 100 * load.answersPerSecond() / control.load.answersPerSecond();
    }
    return new Result(
        mix.name(),
        seed,
        rate,
        openCalls,
        batchSize,
        warmupShare,
        workers,
        load,
        percent,
        checked,
        run.problem().orElse(null));
  }

  private void print(Result result, PrintWriter console) {
    String verdict =
        result.problem != null ? "FAILED: " + result.problem : result.checked ? "ok" : "unchecked";
    Measurement load = result.load;
    if (load == null) {
      console.printf("%-20s %s%n", result.mix, verdict);
      return;
    }
    Map.Entry<String, LatencyStats> worst =
        load.workflows().entrySet().stream()
            .min(
                Map.Entry.comparingByValue(
                    Comparator.comparingDouble(LatencyStats::answeredShare)
                        .thenComparingDouble(figures -> -figures.p99Millis())))
            .orElseThrow();
    console.printf(
        "%-20s %7.0f answers/s%s in %.1f s | %s | silence %.0f ms | worst %s %s p99 %.0f ms | retries=%d%s | %s%n",
        result.mix,
        load.answersPerSecond(),
        result.percentOfCheckout == null ? "" : " (%.0f%%)".formatted(result.percentOfCheckout),
        load.seconds(),
        load.overall().latencies(),
        load.longestSilenceMillis(),
        worst.getKey(),
        share(worst.getValue()),
        worst.getValue().p99Millis(),
        load.retries(),
        load.schedulingText(),
        verdict);
    if (printsWorkflows) {
      load.workflows()
          .forEach(
              (name, figures) ->
                  console.printf(
                      "  %-28s %8d requests, %6s answered, %7d aborted | %s%s%n",
                      name,
                      figures.requests(),
                      share(figures),
                      figures.aborted(),
                      figures.latencies(),
                      figures.aborted() == 0
                          ? ""
                          : " | p99 of the committed %.0f ms"
                              .formatted(figures.committedP99Millis())));
    }
  }

  /** Rounds down, so that 100% means all. */
  private static String share(LatencyStats figures) {
    return "%.1f%%".formatted(Math.floor(figures.answeredShare() * 1000) / 10);
  }
}
