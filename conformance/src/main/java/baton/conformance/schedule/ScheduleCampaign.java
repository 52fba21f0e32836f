package baton.conformance.schedule;

import baton.engine.schedule.Counter;
import baton.steps.RunnerThread;
import java.util.EnumMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a {@link SeededRun} for each of many seeds. */
@Command(
    name = "schedule",
    description = "Compares the scheduler with the serial run, on 1 to 64 simulated workers.")
public final class ScheduleCampaign implements Callable<Integer> {
  public record Report(Map<Counter, Long> totals, SortedMap<Long, Throwable> failures) {}

  private static final int MOST_FAILURES = 5;

  @Option(names = "--seeds", description = "How many seeds to run.")
  private long seedCount = 1;

  @Option(names = "--seed", description = "The first seed.")
  private long firstSeed;

  @Option(names = "--threads", description = "How many seeds to run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  /** Stops early after a few failures. */
  public static Report run(long firstSeed, long seedCount, int threadCount) {
    Report report = new Report(new EnumMap<>(Counter.class), new ConcurrentSkipListMap<>());
    AtomicLong next = new AtomicLong(firstSeed);
    try (ExecutorService pool =
        Executors.newFixedThreadPool(threadCount, task -> new RunnerThread("trials", task))) {
      for (int thread = 0; thread < threadCount; thread++) {
        pool.execute(() -> runSeeds(next, firstSeed + seedCount, report));
      }
    }
    return report;
  }

  @Override
  public Integer call() {
    Report report = run(firstSeed, seedCount, threadCount);
    report.totals.forEach((counter, total) -> System.out.printf("%-26s%,16d%n", counter, total));
    report.failures.forEach(
        (seed, failure) -> {
          System.out.println("replay with: bin/baton simulate schedule --seed " + seed);
          failure.printStackTrace(System.out);
        });
    if (!report.failures.isEmpty()) {
      return 1;
    }
    System.out.printf("%d seeds from %d, no mismatch%n", seedCount, firstSeed);
    return 0;
  }

  private static void runSeeds(AtomicLong next, long endSeed, Report report) {
    for (long seed; (seed = next.getAndIncrement()) < endSeed; ) {
      if (report.failures.size() >= MOST_FAILURES) {
        return;
      }
      try {
        Map<Counter, Long> counts = SeededRun.run(Scenarios.of(seed), seed);
        synchronized (report) {
          counts.forEach((counter, count) -> report.totals.merge(counter, count, Long::sum));
        }
      } catch (RuntimeException | Error failure) {
        report.failures.put(seed, failure);
      }
    }
  }
}
