package baton.conformance.faults;

import baton.conformance.faults.CompiledWorkload.Traffic;
import baton.conformance.seeds.CampaignResults;
import baton.conformance.seeds.Seeds;
import baton.engine.settings.SettingsTable;
import baton.simulator.cluster.FaultSimulation;
import baton.simulator.cluster.LastingFault;
import baton.simulator.cluster.LastingFaultSimulation;
import baton.simulator.scheduler.RandomSchedulerTuning;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a {@link FaultSimulation} for each of many seeds. */
@Command(
    name = "faults",
    description = "Checks the promises on whole simulated clusters, while everything fails.")
public final class FaultCampaign implements Callable<Integer> {
  private static final int SEEDS_FOR_A_RAISED_BUDGET = 200;

  @Mixin private Seeds seeds;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "How many workers to start with. By default each seed chooses.")
  private int workerCount;

  @Option(names = "--trace", description = "Prints every fault, and what each worker makes of it.")
  private boolean trace;

  @Option(
      names = "--pending",
      description = "Runs an application with timers, effects and deletions.")
  private boolean pending;

  @Option(
      names = "--races",
      description = "Sends requests that race for keys which no guess can find.")
  private boolean races;

  public FaultCampaign withRaces() {
    races = true;
    return this;
  }

  @Option(names = "--reads", description = "Runs an application with read-only workflows.")
  private boolean reads;

  public FaultCampaign withReads() {
    reads = true;
    return this;
  }

  @Option(
      names = "--callbacks",
      description = "Runs an application whose stored collections call entities to compare.")
  private boolean callbacks;

  public FaultCampaign withCallbacks() {
    callbacks = true;
    return this;
  }

  @Option(names = "--runs", description = "Runs an application whose methods wait.")
  private boolean runs;

  public FaultCampaign withRuns() {
    runs = true;
    return this;
  }

  @Option(names = "--indexes", description = "Runs an application with indexes.")
  private boolean indexes;

  public FaultCampaign withIndexes() {
    indexes = true;
    return this;
  }

  @Option(
      names = "--sizes",
      description = "Runs an application whose entities are small at times and large at others.")
  private boolean sizes;

  public FaultCampaign withSizes() {
    sizes = true;
    return this;
  }

  @Option(
      names = "--eager",
      description = "Lets the heuristics set in at once, and aims crashes at them.")
  private boolean eager;

  public FaultCampaign allEager() {
    eager = true;
    return this;
  }

  @Option(
      names = "--cuts",
      description = "Adds many crashes between a snapshot's cut and its commit.")
  private boolean cuts;

  public FaultCampaign withCrashesAfterCuts() {
    cuts = true;
    return this;
  }

  @Option(
      names = "--layers",
      description = "Writes many layers, to the log or to a bucket that fails, and purges.")
  private boolean layers;

  public FaultCampaign withLayers() {
    layers = true;
    return this;
  }

  /** One seed with layers. Throws at any violation. */
  public Map<String, Long> runWithLayers(long seed) {
    FaultSimulation simulation =
        new FaultSimulation(seed, new CompiledWorkload(seed, traffic()), workerCount, null);
    simulation.tryLayers();
    return simulation.run();
  }

  @Option(
      names = "--lasting",
      description = "Has one fault last, such as a stalled disk, and requires progress meanwhile.")
  private boolean lasting;

  public FaultCampaign withLastingFaults() {
    lasting = true;
    return this;
  }

  /** One seed under that fault. Throws at any violation. */
  public Map<String, Long> runLasting(long seed, LastingFault fault) {
    return new LastingFaultSimulation(
            seed,
            fault,
            new CompiledWorkload(seed, traffic()),
            workerCount,
            trace ? System.out::println : null)
        .run();
  }

  /** One seed with that many workers. Throws at any violation. */
  public Map<String, Long> runWithCrashesAfterCuts(long seed, int workers) {
    FaultSimulation simulation =
        new FaultSimulation(seed, new CompiledWorkload(seed, traffic()), workers, null);
    simulation.crashBeforeSnapshots();
    return simulation.run();
  }

  private Traffic traffic() {
    if (callbacks) {
      return Traffic.CALLBACKS;
    } else if (runs) {
      return Traffic.RUNS;
    } else if (indexes) {
      return Traffic.INDEXES;
    } else if (sizes) {
      return Traffic.SIZES;
    }
    return pending
        ? Traffic.PENDING
        : races ? Traffic.RACES : reads ? Traffic.READS : Traffic.USUAL;
  }

  public FaultCampaign withPending() {
    pending = true;
    return this;
  }

  public CampaignResults<String> run(Seeds chosen) {
    if (lasting) {
      LastingFault[] faults = LastingFault.values();
      return chosen.run(seed -> runLasting(seed, faults[Math.floorMod(seed, faults.length)]));
    }
    Consumer<String> tracer = trace ? System.out::println : null;
    Traffic traffic = traffic();
    AtomicLong seedCount = new AtomicLong();
    AtomicLong raisedCount = new AtomicLong();

    return chosen.run(
        seed -> {
          FaultSimulation simulation =
              new FaultSimulation(seed, new CompiledWorkload(seed, traffic), workerCount, tracer);
          if (indexes) {
            simulation.raiseBudgetIfRefused(
                32 << 10); // A few full nodes can exceed the smallest budget.
          }
          if (sizes) {
            simulation.leaveRoomForLargeEntities();
          }
          if (layers) {
            simulation.tryLayers();
          }
          if (eager) {
            simulation.makeEager(random -> SettingsTable.all(RandomSchedulerTuning.next(random)));
          }
          if (cuts) {
            simulation.crashBeforeSnapshots();
          }
          Map<String, Long> counters = simulation.run();
          // Raising a budget restarts every worker, which could hide a hang, so it must be rare.
          long allowedCount = 2 + seedCount.incrementAndGet() / SEEDS_FOR_A_RAISED_BUDGET;
          if (counters.containsKey("budgets_raised")
              && raisedCount.incrementAndGet() > allowedCount) {
            throw new AssertionError(
                raisedCount + " of " + seedCount + " seeds needed a larger budget");
          }
          return counters;
        });
  }

  @Override
  public Integer call() {
    return run(seeds)
        .print(
            "bin/baton simulate faults"
                + (traffic() == Traffic.USUAL
                    ? ""
                    : " --" + traffic().name().toLowerCase(Locale.ROOT))
                + (eager ? " --eager" : "")
                + (cuts ? " --cuts" : "")
                + (layers ? " --layers" : "")
                + (lasting ? " --lasting" : "")
                + " --trace --seed",
            seeds + ", no violation and no hang");
  }
}
