package baton.conformance.faults;

import baton.simulator.cluster.FaultSimulation;
import baton.steps.RunnerThread;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a {@link FaultSimulation} for each of many seeds. */
@Command(
    name = "faults",
    description = "Checks the promises on whole simulated clusters, while everything fails.")
public final class FaultCampaign implements Callable<Integer> {
  public record Report(SortedMap<String, Long> totals, SortedMap<Long, Throwable> failures) {}

  private static final int MOST_FAILURES = 5;

  @Option(names = "--seeds", description = "How many seeds to run.")
  private long seedCount = 1;

  @Option(names = "--seed", description = "The first seed.")
  private long firstSeed;

  @Option(names = "--threads", description = "How many seeds to run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--workers",
      description = "How many workers to start with. By default each seed chooses.")
  private int workerCount;

  @Option(names = "--trace", description = "Prints every fault, and what each worker makes of it.")
  private boolean trace;

  public static Report run(long firstSeed, long seedCount) {
    FaultCampaign campaign = new FaultCampaign();
    campaign.firstSeed = firstSeed;
    campaign.seedCount = seedCount;
    return campaign.run();
  }

  @Override
  public Integer call() {
    Report report = run();
    report.totals.forEach((counter, total) -> System.out.printf("%-28s%,20d%n", counter, total));
    report.failures.forEach(
        (seed, failure) -> {
          System.out.println("replay with: bin/baton simulate faults --trace --seed " + seed);
          failure.printStackTrace(System.out);
        });
    if (!report.failures.isEmpty()) {
      return 1;
    }
    System.out.printf("%d seeds from %d, no violation and no hang%n", seedCount, firstSeed);
    return 0;
  }

  /** Stops early after a few failures. */
  private Report run() {
    Report report = new Report(new ConcurrentSkipListMap<>(), new ConcurrentSkipListMap<>());
    AtomicLong next = new AtomicLong(firstSeed);
    try (ExecutorService pool =
        Executors.newFixedThreadPool(threadCount, task -> new RunnerThread("faults", task))) {
      for (int thread = 0; thread < threadCount; thread++) {
        pool.execute(() -> runSeeds(next, report));
      }
    }
    return report;
  }

  private void runSeeds(AtomicLong next, Report report) {
    for (long seed;
        report.failures.size() < MOST_FAILURES
            && (seed = next.getAndIncrement()) < firstSeed + seedCount; ) {
      try {
        Map<String, Long> counts =
            new FaultSimulation(
                    seed,
                    new CompiledWorkload(seed),
                    workerCount,
                    trace ? System.out::println : null)
                .run();
        counts.forEach((counter, count) -> report.totals.merge(counter, count, Long::sum));
      } catch (RuntimeException | Error failure) {
        report.failures.put(seed, failure);
      }
    }
  }
}
