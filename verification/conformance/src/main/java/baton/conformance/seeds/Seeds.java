package baton.conformance.seeds;

import baton.abi.values.RunnerThread;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import picocli.CommandLine.Option;

/** A range of seeds, and the flags that choose it. */
public final class Seeds {
  private static final int MAX_FAILURES = 5;

  @Option(names = "--seeds", paramLabel = "N", description = "How many seeds to run.")
  private long count = 1;

  @Option(names = "--seed", paramLabel = "S", description = "The first seed.")
  private long first;

  @Option(names = "--threads", paramLabel = "T", description = "How many seeds to run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  public static Seeds first(long count) {
    return from(0, count);
  }

  public static Seeds only(long seed) {
    return from(seed, 1);
  }

  public static Seeds from(long first, long count) {
    Seeds seeds = new Seeds();
    seeds.first = first;
    seeds.count = count;
    return seeds;
  }

  /** The simulation returns its counters, or throws. This stops early after a few failures. */
  public <K extends Comparable<K>> CampaignResults<K> run(LongFunction<Map<K, Long>> simulation) {
    CampaignResults<K> results =
        new CampaignResults<>(new ConcurrentSkipListMap<>(), new ConcurrentSkipListMap<>());
    AtomicLong next = new AtomicLong(first);
    try (ExecutorService pool =
        Executors.newFixedThreadPool(threadCount, task -> new RunnerThread("seeds", task))) {
      for (int thread = 0; thread < threadCount; thread++) {
        pool.execute(() -> runInTurn(next, simulation, results));
      }
    }
    return results;
  }

  @Override
  public String toString() {
    return count + " seeds from " + first;
  }

  private <K> void runInTurn(
      AtomicLong next, LongFunction<Map<K, Long>> simulation, CampaignResults<K> results) {
    long seed;
    while (results.failures().size() < MAX_FAILURES
        && (seed = next.getAndIncrement()) < first + count) {
      try {
        simulation.apply(seed).forEach((key, sum) -> results.totals().merge(key, sum, Long::sum));
      } catch (RuntimeException | Error failure) {
        results.failures().put(seed, failure);
      }
    }
  }
}
