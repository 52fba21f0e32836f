package baton.simulator.scheduler;

import baton.engine.scheduler.common.BatchReport;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks that each batch has named what it read from, whether or not the commits happened to come
 * in a harmful order.
 */
final class ReportedSources {
  /** The position is the one that was settled when the report came. */
  private record Report(long[] sources, long settledPosition) {}

  private final TreeMap<Long, Report> byFirstPosition = new TreeMap<>();

  void add(BatchReport report, long settledPosition) {
    byFirstPosition.put(report.firstPosition(), new Report(report.sources(), settledPosition));
  }

  /** Positions from this one on were in no manifest, and will be given out again. */
  void forgetFrom(long position) {
    byFirstPosition.tailMap(position).clear();
  }

  /** The write must be in that batch, be settled, or be among its sources or theirs. */
  void requireNamed(long batchPosition, long written) {
    if (!reaches(batchPosition, written, new HashSet<>())) {
      throw new AssertionError(
          "the batch at %d read what %d wrote, but does not wait for that"
              .formatted(batchPosition, written));
    }
  }

  private boolean reaches(long batchPosition, long written, Set<Long> tried) {
    Report report = byFirstPosition.get(batchPosition);
    return written >= batchPosition
        || written < report.settledPosition
        || (tried.add(batchPosition)
            && Arrays.stream(report.sources)
                .anyMatch(
                    source ->
                        source >= written
                            && reaches(byFirstPosition.floorKey(source), written, tried)));
  }
}
