package baton.engine.cluster;

import baton.engine.cluster.control.AgreedSettings;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.support.Telemetry;
import baton.engine.settings.SettingsTable;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** A worker's own settings, with its latest leader's values for those that must agree. */
final class SettingsInForce {
  private final Telemetry telemetry;
  private final SortedMap<String, String> proposed;
  private final long heapBytes;
  private Settings current;

  SettingsInForce(Settings own, long heapBytes, Telemetry telemetry) {
    this.heapBytes = heapBytes;
    this.telemetry = telemetry;
    SortedMap<String, String> values = SettingsTable.agreed(own);
    // Limits come with each batch, but a member must know beforehand whether its heap holds this.
    values.put(AgreedSettings.ALLOCATED_BYTES, Long.toString(own.limits().allocatedBytes()));
    proposed = Collections.unmodifiableSortedMap(values);
    current = own;
  }

  Settings current() {
    return current;
  }

  /** This worker's own values of the agreed settings, which apply whenever it leads. */
  SortedMap<String, String> proposed() {
    return proposed;
  }

  /**
   * Call it only between generations, since their parts keep the settings they were built with. A
   * setting that only one of two releases has is skipped, because it has no effect until the
   * cluster version has risen.
   */
  void adopt(AgreedSettings ofLeader) {
    Map<String, String> agreed = new TreeMap<>(ofLeader.toMap());
    agreed.keySet().retainAll(proposed.keySet());
    ofLeader.requireFitIn(heapBytes);
    current = SettingsTable.with(current, agreed, Long.MAX_VALUE);
    agreed.forEach(
        (name, text) -> {
          String own = proposed.get(name);
          if (!text.equals(own)) {
            telemetry.notice(
                LifecycleEvent.USING_LEADERS_SETTING,
                "%s=%s instead of %s".formatted(name, text, own));
          }
        });
  }
}
