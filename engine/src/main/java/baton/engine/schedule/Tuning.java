package baton.engine.schedule;

import java.util.List;

/**
 * Settings that change the speed and never a result. The sizes in bytes may differ between workers;
 * the rest must not.
 *
 * @param policies those to choose from, with the one to start on first
 * @param mostHuddles after this many in one prefix, repair alone finishes it
 * @param sprintsPerWorker with fewer messages than this for each worker, hops skip the rounds
 * @param tellingCount a prefix with fewer transactions teaches nothing about how to run the next
 * @param prefixCount the most transactions to run at once
 * @param prefixBytes a prefix that holds more than this on one worker starts again at half the size
 * @param cacheBytes the encoded size of the entities that stay decoded between batches
 */
public record Tuning(
    List<Policy> policies,
    int mostHuddles,
    int sprintsPerWorker,
    int tellingCount,
    int prefixCount,
    long prefixBytes,
    long cacheBytes) {
  public static final Tuning DEFAULT =
      new Tuning(
          List.of(
              Policy.HUDDLE_EARLY, Policy.REPAIR_ALONE, Policy.REPAIR_LATE, Policy.HUDDLE_FIRST),
          4,
          2,
          256,
          1 << 22,
          1L << 30,
          32 << 20);

  public Tuning withPolicies(List<Policy> policies) {
    return new Tuning(
        policies,
        mostHuddles,
        sprintsPerWorker,
        tellingCount,
        prefixCount,
        prefixBytes,
        cacheBytes);
  }

  public Tuning withMostHuddles(int mostHuddles) {
    return new Tuning(
        policies,
        mostHuddles,
        sprintsPerWorker,
        tellingCount,
        prefixCount,
        prefixBytes,
        cacheBytes);
  }

  public Tuning withSprintsPerWorker(int sprintsPerWorker) {
    return new Tuning(
        policies,
        mostHuddles,
        sprintsPerWorker,
        tellingCount,
        prefixCount,
        prefixBytes,
        cacheBytes);
  }

  public Tuning withTellingCount(int tellingCount) {
    return new Tuning(
        policies,
        mostHuddles,
        sprintsPerWorker,
        tellingCount,
        prefixCount,
        prefixBytes,
        cacheBytes);
  }

  public Tuning withPrefixCount(int prefixCount) {
    return new Tuning(
        policies,
        mostHuddles,
        sprintsPerWorker,
        tellingCount,
        prefixCount,
        prefixBytes,
        cacheBytes);
  }

  public Tuning withPrefixBytes(long prefixBytes) {
    return new Tuning(
        policies,
        mostHuddles,
        sprintsPerWorker,
        tellingCount,
        prefixCount,
        prefixBytes,
        cacheBytes);
  }

  public Tuning withCacheBytes(long cacheBytes) {
    return new Tuning(
        policies,
        mostHuddles,
        sprintsPerWorker,
        tellingCount,
        prefixCount,
        prefixBytes,
        cacheBytes);
  }
}
