package baton.engine.async.common;

import java.util.Map;

/** One actor's totals. Only its thread may change them. */
public final class AsyncCounters {
  private final long[] totals = new long[AsyncCounter.values().length];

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
    for (AsyncCounter counter : AsyncCounter.values()) {
      sums.merge(counter.metricName(), get(counter), Long::sum);
    }
  }
}
