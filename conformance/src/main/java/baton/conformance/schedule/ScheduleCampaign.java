package baton.conformance.schedule;

import baton.conformance.seeds.Findings;
import baton.conformance.seeds.Seeds;
import baton.engine.schedule.Counter;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a {@link SeededRun} for each of many seeds. */
@Command(
    name = "schedule",
    description = "Compares the scheduler with the serial run, on 1 to 64 simulated workers.")
public final class ScheduleCampaign implements Callable<Integer> {
  @Mixin private Seeds seeds;

  @Option(
      names = "--steady",
      description = "Run long, steady traffic, from which the scheduler learns its shortcuts.")
  private boolean isSteady;

  public static Findings<Counter> runSteadily(Seeds seeds) {
    return seeds.run(
        seed -> SeededRun.runSteadily(Scenarios.market(new SplittableRandom(~seed)), seed));
  }

  public static Findings<Counter> run(Seeds seeds) {
    return seeds.run(seed -> SeededRun.run(Scenarios.of(seed), seed));
  }

  @Override
  public Integer call() {
    String replay = "bin/baton simulate schedule" + (isSteady ? " --steady" : "") + " --seed";
    return (isSteady ? runSteadily(seeds) : run(seeds)).print(replay, seeds + ", no mismatch");
  }
}
