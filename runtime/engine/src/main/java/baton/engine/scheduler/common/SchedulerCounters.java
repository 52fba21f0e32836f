package baton.engine.scheduler.common;

import baton.engine.waits.StageTimes;
import java.util.Map;

/** One actor's totals. Only its thread may change them. */
public final class SchedulerCounters {
  private final long[] totals = new long[SchedulerCounter.values().length];
  private final StageTimes times = new StageTimes();

  public StageTimes times() {
    return times;
  }

  public long get(SchedulerCounter counter) {
    return totals[counter.ordinal()];
  }

  public void increment(SchedulerCounter counter) {
    totals[counter.ordinal()]++;
  }

  public void add(SchedulerCounter counter, long amount) {
    totals[counter.ordinal()] += amount;
  }

  public void incrementIf(boolean condition, SchedulerCounter counter) {
    totals[counter.ordinal()] += condition ? 1 : 0;
  }

  /** Adds them to the sums, by their names as metrics. */
  public void addTo(Map<String, Long> sums) {
    times.addTo(sums);
    for (SchedulerCounter counter : SchedulerCounter.values()) {
      sums.merge(counter.metricName(), get(counter), Long::sum);
    }
  }
}
