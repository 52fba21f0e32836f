package baton.simulator.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/**
 * Measures coverage: for each kind of event that a worker counts, how often a crash came before a
 * snapshot had made it safe. Only then does recovery have to deal with that event, so a campaign in
 * which this never happens proves little about it.
 */
final class CrashExposure {

  private final Map<String, Long> safe = new HashMap<>();

  /** All events so far may be in a snapshot, or belong to an earlier generation. */
  void secured(Map<String, Long> totals) {
    safe.putAll(totals);
  }

  /** Adds one for each kind of event that has happened since. */
  void crashed(Map<String, Long> totals, ObjLongConsumer<String> findings) {
    for (String name : totals.keySet()) {
      if (totals.get(name) > safe.getOrDefault(name, 0L)) {
        findings.accept("crashes_met_by_" + name, 1);
      }
    }
    secured(totals);
  }
}
