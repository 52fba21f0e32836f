package baton.engine.cluster.health;

import baton.engine.cluster.wire.HealthReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * Compares the members' reports with the median, signal by signal, and remembers for how many
 * windows in a row each member has been slow, or well. What all members share makes nobody slow.
 */
final class SlownessComparison {
  /** A worker has shown that signal for long enough. */
  record Finding(
      int worker, SlownessSignal signal, double slowness, double median, double addedMillis) {}

  private final int[] judgedWindows;

  /** By signal and worker, for how many windows in a row it has shown. */
  private final int[][] streaks;

  /** By worker, for how many windows in a row no signal has shown. */
  private final int[] wellStreaks;

  SlownessComparison(int workerCount) {
    judgedWindows = new int[workerCount];
    streaks = new int[SlownessSignal.values().length][workerCount];
    wellStreaks = new int[workerCount];
  }

  /** Takes the latest reports. The other signals' streaks begin again. */
  List<Finding> examine(List<HealthReport> all, Set<SlownessSignal> signals) {
    List<Finding> findings = new ArrayList<>();
    BitSet showing = new BitSet();
    for (SlownessSignal signal : SlownessSignal.values()) {
      if (signals.contains(signal)) {
        findings.addAll(examine(all, signal, showing));
      } else {
        Arrays.fill(streaks[signal.ordinal()], 0);
      }
    }
    for (HealthReport each : all) {
      int worker = each.worker();
      wellStreaks[worker] = showing.get(worker) ? 0 : wellStreaks[worker] + (isNew(each) ? 1 : 0);
      judgedWindows[worker] = each.speed().window();
    }
    return findings;
  }

  int wellWindowsOf(int worker) {
    return wellStreaks[worker];
  }

  /**
   * Once some worker has shown the signal for enough windows, returns it with those that are only
   * one window short.
   */
  private List<Finding> examine(List<HealthReport> all, SlownessSignal signal, BitSet showing) {
    List<HealthReport> measured =
        all.stream().filter(each -> signal.windowCount == 0 || each.speed().window() > 0).toList();
    if (measured.isEmpty()) {
      return List.of();
    }
    double[] sorted = measured.stream().mapToDouble(signal::slowness).sorted().toArray();
    double median = sorted[(sorted.length - 1) / 2];
    int[] streak = streaks[signal.ordinal()];
    List<Finding> findings = new ArrayList<>();
    boolean isDue = false;
    for (HealthReport each : measured) {
      int worker = each.worker();
      boolean shows = signal.matters(each) && signal.slowness(each) > signal.factor * median;
      if (isNew(each)) {
        streak[worker] = shows ? streak[worker] + 1 : 0;
      }
      if (shows) {
        showing.set(worker);
        isDue |= streak[worker] >= signal.windowCount;
      }
      if (shows && streak[worker] >= signal.windowCount - 1) {
        findings.add(
            new Finding(
                worker, signal, signal.slowness(each), median, signal.addedMillis(each, median)));
      }
    }
    return isDue ? findings : List.of();
  }

  private boolean isNew(HealthReport report) {
    return report.speed().window() > judgedWindows[report.worker()];
  }
}
