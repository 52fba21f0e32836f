package baton.simulator.batch;

import baton.engine.schedule.metrics.SchedulerCounter;
import baton.engine.schedule.plan.Strike;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/**
 * Measures coverage: for each of the scheduler's rare events, how often a crash came before a
 * snapshot had made it safe. Only then does recovery have to deal with that event, so a campaign in
 * which this never happens proves little about it.
 */
public final class CrashExposure {
  /** The finding that no campaign may have. */
  public static final String REPLAYS_OVER_BUDGET = nameOf(SchedulerCounter.REPLAYS_OVER_BUDGET);

  private static final List<SchedulerCounter> WATCHED =
      Stream.concat(
              Stream.of(Strike.values()).map(Strike::counter),
              Stream.of(
                  SchedulerCounter.LOAN_CACHE_REVOCATIONS,
                  SchedulerCounter.REHEARSALS,
                  SchedulerCounter.OVERDUE_REQUESTS,
                  SchedulerCounter.DUPLICATES_OF_DEFERRED_IDS))
          .toList();

  private final Map<String, Long> safe = new HashMap<>();

  /** The counter's name in a campaign's findings. */
  public static String nameOf(SchedulerCounter counter) {
    return counter.name().toLowerCase(Locale.ROOT);
  }

  /** The name for those of its events that met a crash. */
  public static String exposedNameOf(SchedulerCounter counter) {
    return "crashes_met_by_" + nameOf(counter);
  }

  public static List<SchedulerCounter> watched() {
    return WATCHED;
  }

  /** All events so far may be in a snapshot, or belong to an earlier generation. */
  public void secured(Map<String, Long> totals) {
    safe.putAll(totals);
  }

  /** Adds one for each kind of event that has happened since. */
  public void crashed(Map<String, Long> totals, ObjLongConsumer<String> findings) {
    for (String name : totals.keySet()) {
      if (totals.get(name) > safe.getOrDefault(name, 0L)) {
        findings.accept("crashes_met_by_" + name, 1);
      }
    }
    secured(totals);
  }
}
