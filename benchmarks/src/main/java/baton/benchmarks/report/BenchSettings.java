package baton.benchmarks.report;

import baton.workloads.profiles.Profile;
import java.util.List;
import java.util.Optional;

/** What was asked for; see {@code baton bench --help}. The fault and the opening may be null. */
public record BenchSettings(
    Profile profile,
    long seed,
    double scale,
    int hotPercent,
    List<Integer> rates,
    List<Integer> seconds,
    int warmUpSeconds,
    int batchSize,
    String fault,
    Opening opening,
    int shares,
    Driver driver) {
  public record Driver(
      int threads,
      int inFlight,
      int bulk,
      int loadWindow,
      boolean datesIds,
      boolean usesHttp2,
      boolean streams) {}

  /**
   * The first run is a step from quiet to its rate.
   *
   * @param idleSeconds from the start or the deploy to the step
   * @param startsCluster whether the driver starts the cluster, and so knows its whole past
   */
  public record Opening(After after, int idleSeconds, boolean startsCluster) {
    public enum After {
      START,
      DEPLOY
    }

    // What the rules ask for. The rate is that of the profile checkout.
    public static final int IDLE_SECONDS = 120;
    public static final int SECONDS = 60;
    public static final int RATE = 213_000;
  }

  /** The last length holds for all further runs. */
  public int secondsOfRun(int number) {
    return seconds.get(Math.min(number, seconds.size() - 1));
  }

  /** Several faults are used in turn. */
  public Optional<String> faultOfRun(int number) {
    return Optional.ofNullable(fault)
        .map(all -> all.split(","))
        .map(all -> all[number % all.length])
        .filter(each -> !each.equals("none"));
  }

  public boolean opensWithRun(int number) {
    return opening != null && number == 0;
  }
}
