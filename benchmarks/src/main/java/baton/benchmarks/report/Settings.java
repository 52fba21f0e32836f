package baton.benchmarks.report;

import baton.workloads.Profile;
import java.util.List;

/** What was asked for; see {@code baton bench --help}. The fault may be null. */
public record Settings(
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
  public record Driver(int threads, int inFlight, int bulk, int loadWindow) {}
}
