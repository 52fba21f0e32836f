package baton.engine.cluster.support;

import baton.engine.cluster.port.DelayKind;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Platform;
import baton.engine.waits.StageTimes;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** What a worker tells its operator: counters, rare events and long delays. Jobs may not use it. */
public final class Telemetry {
  private final Platform platform;
  private final long minReportedDelayMillis;
  private final Map<String, Long> counters = new HashMap<>();
  private final StageTimes times = new StageTimes();
  private final PauseTimeline pause;

  public Telemetry(Platform platform, long minReportedDelayMillis) {
    this.platform = platform;
    this.minReportedDelayMillis = minReportedDelayMillis;
    pause = new PauseTimeline(platform, this);
  }

  /** Counts the event, and has it written to the worker's output. */
  public void notice(LifecycleEvent event, String detail) {
    count(event.name().toLowerCase(Locale.ROOT), 1);
    platform.notice(event, detail);
  }

  public boolean isLong(long millis) {
    return millis >= minReportedDelayMillis;
  }

  /** Reports the time if it is long. */
  public void took(DelayKind kind, long millis, Supplier<String> detail) {
    if (isLong(millis)) {
      platform.delayed(kind, millis, detail.get());
    }
  }

  public void count(String counter, long amount) {
    counters.merge(counter, amount, Long::sum);
  }

  public PauseTimeline pause() {
    return pause;
  }

  public StageTimes times() {
    return times;
  }

  public Map<String, Long> counters() {
    Map<String, Long> all = new TreeMap<>(counters);
    times.addTo(all);
    return all;
  }
}
