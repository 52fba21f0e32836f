package baton.engine.waits;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** A coarse histogram of the waits in each {@link WaitStage}. Only one thread may add to it. */
public final class StageTimes {
  private static final int[] BOUNDS_MILLIS = {4, 8, 16, 24, 32, 48, 64, 96, 128, 256, 1_024};

  /** A stage has its count, its sum, and then the count of waits that exceed each bound. */
  private static final int TOTALS_OF_A_STAGE = 2 + BOUNDS_MILLIS.length;

  private static final List<String> NAMES = names();

  private final long[] totals = new long[NAMES.size()];

  /** That many requests have each waited so long. */
  public void add(WaitStage stage, long nanos, long count) {
    int first = stage.ordinal() * TOTALS_OF_A_STAGE;
    totals[first] += count;
    totals[first + 1] += count * (nanos / 1_000);
    for (int i = 0; i < BOUNDS_MILLIS.length && nanos > 1_000_000L * BOUNDS_MILLIS[i]; i++) {
      totals[first + 2 + i] += count;
    }
  }

  public long countOf(WaitStage stage) {
    return totals[stage.ordinal() * TOTALS_OF_A_STAGE];
  }

  /** The sum of that many waits. */
  public long microsOf(WaitStage stage) {
    return totals[stage.ordinal() * TOTALS_OF_A_STAGE + 1];
  }

  /** Adds them to the sums, by their names as metrics. */
  public void addTo(Map<String, Long> sums) {
    for (int i = 0; i < totals.length; i++) {
      if (totals[i] > 0) {
        sums.merge(NAMES.get(i), totals[i], Long::sum);
      }
    }
  }

  /** Reads it from sums that {@link #addTo} has made. It is zero if nothing has waited. */
  public static double meanMillis(WaitStage stage, Map<String, Long> sums) {
    int first = stage.ordinal() * TOTALS_OF_A_STAGE;
    return sums.getOrDefault(NAMES.get(first + 1), 0L)
        / 1e3
        / Math.max(1, sums.getOrDefault(NAMES.get(first), 0L));
  }

  private static List<String> names() {
    List<String> names = new ArrayList<>();
    for (WaitStage stage : WaitStage.values()) {
      String label = ",stage=" + stage.name().toLowerCase(Locale.ROOT);
      names.add("stage_waits" + label);
      names.add("stage_micros" + label);
      for (int millis : BOUNDS_MILLIS) {
        names.add("stage_waits_over" + label + ",millis=" + millis);
      }
    }
    return List.copyOf(names);
  }
}
