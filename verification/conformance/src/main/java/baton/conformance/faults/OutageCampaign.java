package baton.conformance.faults;

import baton.conformance.seeds.CampaignResults;
import baton.conformance.seeds.Seeds;
import baton.simulator.cluster.Outage;
import baton.simulator.cluster.OutageSimulation;
import baton.simulator.cluster.OutageSimulation.Cost;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs an {@link OutageSimulation} for each fault and seed, and prints what the faults cost. */
@Command(
    name = "outages",
    description = "Measures how soon answers resume after each kind of fault, in simulated time.")
public final class OutageCampaign implements Callable<Integer> {
  private static final String ROW = "%-40s %14s %14s %14s%n";

  @Mixin private Seeds seeds;

  @Parameters(paramLabel = "FAULT", description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
  private List<Outage> outages = List.of(Outage.values());

  @Option(names = "--workers", paramLabel = "N", description = "At least 3. Default: 9.")
  private int workerCount = 9;

  @Option(names = "--trace", description = "Prints what each worker makes of the fault.")
  private boolean trace;

  @Override
  public Integer call() {
    Consumer<String> tracer = trace ? System.out::println : null;
    System.out.printf(ROW, "median / worst of " + seeds, "stall, ms", "slow for, ms", "removed");
    for (Outage outage : outages) {
      Collection<Cost> costs = new ConcurrentLinkedQueue<>();
      CampaignResults<String> results =
          seeds.run(
              seed -> {
                costs.add(
                    new OutageSimulation(
                            seed,
                            new CompiledWorkload(seed, CompiledWorkload.Traffic.USUAL),
                            workerCount,
                            tracer)
                        .run(outage));
                return Map.of();
              });
      if (!results.failures().isEmpty()) {
        return results.print(
            "bin/baton simulate outages %s --workers %d --trace --seed"
                .formatted(outage, workerCount),
            "");
      }
      System.out.printf(
          ROW,
          outage.name().toLowerCase(Locale.ROOT),
          medianAndWorst(costs, Cost::stallMillis),
          medianAndWorst(costs, Cost::slowMillis),
          medianAndWorst(costs, Cost::removedCount));
    }
    return 0;
  }

  private static String medianAndWorst(Collection<Cost> costs, ToLongFunction<Cost> figure) {
    long[] sorted = costs.stream().mapToLong(figure).sorted().toArray();
    return sorted[sorted.length / 2] + " / " + sorted[sorted.length - 1];
  }
}
