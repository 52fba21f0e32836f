package baton.conformance.schedule;

import baton.conformance.seeds.Findings;
import baton.conformance.seeds.Seeds;
import baton.engine.schedule.Counter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs a {@link SeededRun} for each of many seeds. */
@Command(
    name = "schedule",
    description = "Compares the scheduler with the serial run, on 1 to 64 simulated workers.")
public final class ScheduleCampaign implements Callable<Integer> {
  @Mixin private Seeds seeds;

  public static Findings<Counter> run(Seeds seeds) {
    return seeds.run(seed -> SeededRun.run(Scenarios.of(seed), seed));
  }

  @Override
  public Integer call() {
    return run(seeds).print("bin/baton simulate schedule --seed", seeds + ", no mismatch");
  }
}
