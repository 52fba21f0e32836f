package baton.benchmarks.bench;

import baton.benchmarks.report.BenchSettings;
import baton.workloads.DriverShare;
import baton.workloads.Workload;
import baton.workloads.WorkloadSize;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Assigns a range of the workload's requests to the warm-up and to each run. Every driver computes
 * the same ranges.
 */
final class LoadSchedule {
  /**
   * Traffic at one rate. It begins {@code leadInSeconds} before its measured seconds, so that those
   * find the cluster already busy. Its requests have the indexes from {@code first} to {@code end}.
   */
  record Stage(
      int rate, int leadInSeconds, int seconds, Optional<BenchFault> fault, long first, long end) {
    /** What a flood adds to the rate, or 0. */
    int addedRate() {
      return LoadSchedule.addedRate(rate, fault);
    }

    LongStream indexes() {
      return LongStream.range(first, end);
    }
  }

  private static final int WARM_UP_STAGE_SECONDS = 5;
  private static final int LEAD_IN_SECONDS = 2;
  private static final int SPARE_DEVIATIONS = 8;

  private final BenchSettings settings;
  private final DriverShare share;
  private final List<Stage> warmUps = new ArrayList<>();
  private final List<Stage> runs = new ArrayList<>();
  private final List<List<Stage>> rewarms = new ArrayList<>();
  private final WorkloadSize size;
  private final Workload workload;
  private long nextIndex;

  LoadSchedule(BenchSettings settings, DriverShare share) {
    this.settings = settings;
    this.share = share;
    // The first run's rate, since a sweep's lowest may warm nothing, and its highest may be beyond
    // a warm JVM. A cold one cannot take even that at once.
    int rate = settings.rates().getFirst();
    for (int left = settings.warmUpSeconds(); left > 0; left -= WARM_UP_STAGE_SECONDS) {
      int eased = warmUps.isEmpty() && left > WARM_UP_STAGE_SECONDS ? Math.ceilDiv(rate, 3) : rate;
      warmUps.add(warmUp(eased, Math.min(left, WARM_UP_STAGE_SECONDS)));
    }
    long warmUpRequests = nextIndex;
    for (int each : settings.rates()) {
      int number = runs.size();
      boolean followsFault = number > 0 && runs.getLast().fault().isPresent();
      rewarms.add(
          followsFault
              ? List.of(
                  warmUp(Math.ceilDiv(each, 3), WARM_UP_STAGE_SECONDS),
                  warmUp(each, WARM_UP_STAGE_SECONDS))
              : List.of());
      runs.add(
          stage(
              each,
              settings.opensWithRun(number) ? 0 : LEAD_IN_SECONDS,
              settings.secondsOfRun(number),
              settings.faultOfRun(number).map(BenchFault::parse)));
    }
    size =
        new WorkloadSize(
            settings.seed(),
            settings.scale(),
            warmUpRequests,
            nextIndex,
            settings.hotPercent(),
            settings.driver().bulk());
    workload = settings.profile().workload(size);
  }

  private static int addedRate(int rate, Optional<BenchFault> fault) {
    return fault.filter(BenchFault::isFlood).map(flood -> flood.floodRate() - rate).orElse(0);
  }

  private Stage warmUp(int rate, int seconds) {
    return stage(rate, 0, seconds, Optional.empty());
  }

  private Stage stage(int rate, int leadInSeconds, int seconds, Optional<BenchFault> fault) {
    double ofFlood = (double) addedRate(rate, fault) * BenchFault.FLOOD_SECONDS;
    double expectedEach = ((double) rate * (leadInSeconds + seconds) + ofFlood) / share.count();
    long maxEach = (long) (expectedEach + SPARE_DEVIATIONS * (Math.sqrt(expectedEach) + 1));
    long first = nextIndex;
    nextIndex += maxEach * share.count();
    return new Stage(rate, leadInSeconds, seconds, fault, first, nextIndex);
  }

  BenchSettings settings() {
    return settings;
  }

  DriverShare share() {
    return share;
  }

  WorkloadSize size() {
    return size;
  }

  Workload workload() {
    return workload;
  }

  List<Stage> warmUps() {
    return warmUps;
  }

  /** What the last fault left behind would raise this run's usual p99, and flatter its recovery. */
  List<Stage> warmUpsBefore(int run) {
    return rewarms.get(run);
  }

  List<Stage> runs() {
    return runs;
  }
}
