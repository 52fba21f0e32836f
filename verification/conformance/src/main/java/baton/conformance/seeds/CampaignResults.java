package baton.conformance.seeds;

import java.util.SortedMap;

/** The counters of the seeds that passed, added up, and what went wrong in each of the others. */
public record CampaignResults<K>(SortedMap<K, Long> totals, SortedMap<Long, Throwable> failures) {
  /**
   * Prints everything, and returns the exit status.
   *
   * @param replayCommand repeats one seed, once its number is added
   */
  public int print(String replayCommand, String verdictIfAllPassed) {
    totals.forEach((counter, total) -> System.out.printf("%-46s%,20d%n", counter, total));
    failures.forEach(
        (seed, failure) -> {
          System.out.println("replay with: " + replayCommand + " " + seed);
          failure.printStackTrace(System.out);
        });
    if (!failures.isEmpty()) {
      return 1;
    }
    System.out.println(verdictIfAllPassed);
    return 0;
  }
}
