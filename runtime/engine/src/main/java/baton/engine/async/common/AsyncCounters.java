package baton.engine.async.common;

import baton.engine.waits.StageTimes;
import java.util.Map;

/** One actor's totals. Only its thread may change them. */
public final class AsyncCounters {
  private final long[] totals = new long[AsyncCounter.values().length];
  private final StageTimes times = new StageTimes();

  public StageTimes times() {
    return times;
  }

  public long get(AsyncCounter counter) {
    return totals[counter.ordinal()];
  }

  public void increment(AsyncCounter counter) {
    totals[counter.ordinal()]++;
  }

  public void add(AsyncCounter counter, long amount) {
    totals[counter.ordinal()] += amount;
  }

  public void incrementIf(boolean condition, AsyncCounter counter) {
    totals[counter.ordinal()] += condition ? 1 : 0;
  }

  /** Adds them to the sums, by their names as metrics. */
  public void addTo(Map<String, Long> sums) {
    times.addTo(sums);
    for (AsyncCounter counter : AsyncCounter.values()) {
      sums.merge(counter.metricName(), get(counter), Long::sum);
    }
  }
}
