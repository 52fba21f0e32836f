package baton.conformance.schedule;

import baton.conformance.seeds.CampaignResults;
import baton.conformance.seeds.SchedulerName;
import baton.conformance.seeds.Seeds;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a {@link SeededRun} for each of many seeds. */
@Command(
    name = "schedule",
    description = "Compares the scheduler with the serial run, on 1 to 64 simulated workers.")
public final class ScheduleCampaign implements Callable<Integer> {
  @Mixin private Seeds seeds;

  @Option(names = "--scheduler", description = "Which scheduler to run: ${COMPLETION-CANDIDATES}.")
  private SchedulerName scheduler = SchedulerName.byDefault();

  @Option(
      names = "--storm",
      description =
          "Run requests that could starve, among others that keep coming. It implies --scheduler async.")
  private boolean isStorm;

  @Option(
      names = "--sizes",
      description =
          "Run an application whose entities are small at times and large at others. It implies --scheduler async.")
  private boolean hasSizes;

  @Option(
      names = "--patterns",
      description =
          "Run requests whose keys follow from their arguments. It implies --scheduler async.")
  private boolean hasPatterns;

  @Option(
      names = "--steady",
      description = "Run long, steady traffic, in which hosts keep copies from batch to batch.")
  private boolean isSteady;

  @Option(
      names = "--pending",
      description = "Run an application with timers, effects and deletions.")
  private boolean hasPending;

  @Option(names = "--runs", description = "Run an application whose methods wait.")
  private boolean hasRuns;

  @Option(names = "--indexes", description = "Run an application with indexes.")
  private boolean hasIndexes;

  @Option(names = "--reads", description = "Run an application with read-only workflows.")
  private boolean hasReads;

  @Option(
      names = "--races",
      description =
          "Run requests that race for keys which no guess can find, with crashes within batches.")
  private boolean hasRaces;

  @Option(
      names = "--callbacks",
      description = "Run an application whose stored collections call entities to compare.")
  private boolean hasCallbacks;

  @Option(names = "--trace", description = "Print every step of every worker. Use it with --seed.")
  private boolean isTracing;

  /** The trace may be null. */
  public static CampaignResults<String> runSteadily(Seeds seeds, Consumer<String> trace) {
    return seeds.run(
        seed -> SeededRun.runSteadily(Scenarios.market(new SplittableRandom(~seed)), seed, trace));
  }

  public static CampaignResults<String> runWithPending(Seeds seeds, Consumer<String> trace) {
    return seeds.run(
        seed -> SeededRun.runSteadily(Scenarios.auction(new SplittableRandom(~seed)), seed, trace));
  }

  public static CampaignResults<String> runWithRuns(Seeds seeds, Consumer<String> trace) {
    return seeds.run(
        seed -> SeededRun.runSteadily(Scenarios.errands(new SplittableRandom(~seed)), seed, trace));
  }

  public static CampaignResults<String> runRaces(Seeds seeds, Consumer<String> trace) {
    return seeds.run(
        seed -> SeededRun.runHarshly(Scenarios.races(new SplittableRandom(~seed)), seed, trace));
  }

  public static CampaignResults<String> runWithCallbacks(Seeds seeds, Consumer<String> trace) {
    return seeds.run(
        seed ->
            SeededRun.runSteadily(Scenarios.exchange(new SplittableRandom(~seed)), seed, trace));
  }

  public static CampaignResults<String> runWithReads(Seeds seeds, Consumer<String> trace) {
    return runInEveryWay(Scenarios::census, seeds, trace);
  }

  public static CampaignResults<String> runWithIndexes(Seeds seeds, Consumer<String> trace) {
    return runInEveryWay(Scenarios::registry, seeds, trace);
  }

  private static CampaignResults<String> runInEveryWay(
      Function<SplittableRandom, Scenario> scenarios, Seeds seeds, Consumer<String> trace) {
    return seeds.run(
        seed -> {
          Scenario scenario = scenarios.apply(new SplittableRandom(~seed));
          return switch (Math.floorMod(seed, 3)) {
            case 0 -> SeededRun.run(scenario, seed, trace);
            case 1 -> SeededRun.runSteadily(scenario, seed, trace);
            default -> SeededRun.runHarshly(scenario, seed, trace);
          };
        });
  }

  public static CampaignResults<String> run(Seeds seeds, Consumer<String> trace) {
    return seeds.run(seed -> SeededRun.run(Scenarios.of(seed), seed, trace));
  }

  private AsyncCampaign asyncCampaign() {
    return Stream.of(
            Map.entry(isStorm, AsyncCampaign.STORM),
            Map.entry(hasSizes, AsyncCampaign.SIZES),
            Map.entry(hasPatterns, AsyncCampaign.PATTERNS),
            Map.entry(hasReads, AsyncCampaign.READS),
            Map.entry(hasCallbacks, AsyncCampaign.CALLBACKS),
            Map.entry(hasRuns, AsyncCampaign.RUNS),
            Map.entry(hasIndexes, AsyncCampaign.INDEXES),
            Map.entry(hasPending, AsyncCampaign.PENDING),
            Map.entry(hasRaces, AsyncCampaign.RACES),
            Map.entry(isSteady, AsyncCampaign.STEADY))
        .filter(Map.Entry::getKey)
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(AsyncCampaign.MIXED);
  }

  @Override
  public Integer call() {
    String replay =
        "bin/baton simulate schedule"
            + (hasRaces ? " --races" : isSteady ? " --steady" : "")
            + " --seed";
    Consumer<String> trace = isTracing ? System.out::println : null;
    if (scheduler == SchedulerName.async || isStorm || hasSizes || hasPatterns) {
      AsyncCampaign campaign = asyncCampaign();
      String flag =
          campaign == AsyncCampaign.MIXED ? "" : " --" + campaign.name().toLowerCase(Locale.ROOT);
      return seeds
          .run(seed -> campaign.run(seed, trace))
          .print(
              "bin/baton simulate schedule --scheduler async" + flag + " --seed",
              seeds + ", no mismatch");
    } else if (hasReads) {
      return runWithReads(seeds, trace)
          .print("bin/baton simulate schedule --reads --seed", seeds + ", no mismatch");
    } else if (hasCallbacks) {
      return runWithCallbacks(seeds, trace)
          .print("bin/baton simulate schedule --callbacks --seed", seeds + ", no mismatch");
    } else if (hasIndexes) {
      return runWithIndexes(seeds, trace)
          .print("bin/baton simulate schedule --indexes --seed", seeds + ", no mismatch");
    } else if (hasRuns) {
      return runWithRuns(seeds, trace)
          .print("bin/baton simulate schedule --runs --seed", seeds + ", no mismatch");
    } else if (hasPending) {
      return runWithPending(seeds, trace)
          .print("bin/baton simulate schedule --pending --seed", seeds + ", no mismatch");
    }
    return (hasRaces
            ? runRaces(seeds, trace)
            : isSteady ? runSteadily(seeds, trace) : run(seeds, trace))
        .print(replay, seeds + ", no mismatch");
  }
}
