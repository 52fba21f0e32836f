package baton.conformance.schedule;

import baton.conformance.seeds.Seeds;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs an {@link SchedulerSeededRun} for each of many seeds. */
@Command(
    name = "schedule",
    description = "Compares the scheduler with the serial run, on 1 to 64 simulated workers.")
public final class ScheduleCampaign implements Callable<Integer> {
  @Mixin private Seeds seeds;

  @Option(
      names = "--storm",
      description = "Run requests that could starve, among others that keep coming.")
  private boolean isStorm;

  @Option(
      names = "--sizes",
      description = "Run an application whose entities are small at times and large at others.")
  private boolean hasSizes;

  @Option(
      names = "--patterns",
      description = "Run requests whose keys follow from their arguments.")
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
      description = "Run requests that race for keys which no guess can find.")
  private boolean hasRaces;

  @Option(
      names = "--receipts",
      description = "Run requests whose keys come from the time and from counters.")
  private boolean hasReceipts;

  @Option(
      names = "--callbacks",
      description = "Run an application whose stored collections call entities to compare.")
  private boolean hasCallbacks;

  @Option(
      names = "--aimed",
      description = "Crash just after each path is first taken, and not at random.")
  private boolean isAimed;

  @Option(names = "--trace", description = "Print every step of every worker. Use it with --seed.")
  private boolean isTracing;

  private SchedulerCampaign asyncCampaign() {
    return Stream.of(
            Map.entry(isStorm, SchedulerCampaign.STORM),
            Map.entry(hasSizes, SchedulerCampaign.SIZES),
            Map.entry(hasPatterns, SchedulerCampaign.PATTERNS),
            Map.entry(hasReads, SchedulerCampaign.READS),
            Map.entry(hasCallbacks, SchedulerCampaign.CALLBACKS),
            Map.entry(hasRuns, SchedulerCampaign.RUNS),
            Map.entry(hasIndexes, SchedulerCampaign.INDEXES),
            Map.entry(hasPending, SchedulerCampaign.PENDING),
            Map.entry(hasRaces, SchedulerCampaign.RACES),
            Map.entry(hasReceipts, SchedulerCampaign.RECEIPTS),
            Map.entry(isSteady, SchedulerCampaign.STEADY))
        .filter(Map.Entry::getKey)
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(SchedulerCampaign.MIXED);
  }

  @Override
  public Integer call() {
    Consumer<String> trace = isTracing ? System.out::println : null;
    SchedulerCampaign campaign = asyncCampaign();
    String flag =
        campaign == SchedulerCampaign.MIXED ? "" : " --" + campaign.name().toLowerCase(Locale.ROOT);
    return seeds
        .run(seed -> isAimed ? campaign.runAimed(seed, trace) : campaign.run(seed, trace))
        .print(
            "bin/baton simulate schedule" + flag + (isAimed ? " --aimed" : "") + " --seed",
            seeds + ", no mismatch");
  }
}
