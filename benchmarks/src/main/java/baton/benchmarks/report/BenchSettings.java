package baton.benchmarks.report;

import baton.workloads.profiles.Profile;
import java.util.List;
import java.util.Optional;

/** What was asked for; see {@code baton bench --help}. The fault may be null. */
public record BenchSettings(
    Profile profile,
    long seed,
    double scale,
    int hotPercent,
    List<Integer> rates,
    int seconds,
    int warmUpSeconds,
    int batchSize,
    String fault,
    int shares,
    Driver driver) {
  public record Driver(
      int threads, int inFlight, int bulk, int loadWindow, boolean datesIds, boolean usesHttp2) {}

  /** Several faults are used in turn. */
  public Optional<String> faultOfRun(int number) {
    return Optional.ofNullable(fault)
        .map(all -> all.split(","))
        .map(all -> all[number % all.length]);
  }
}
