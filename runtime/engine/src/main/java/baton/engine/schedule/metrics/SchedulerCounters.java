package baton.engine.schedule.metrics;

import baton.engine.batch.HotKey;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Totals since one scheduler was made. Only the scheduler's thread may use them. */
public final class SchedulerCounters {
  private final long[] totals = new long[SchedulerCounter.values().length];
  private final Map<String, Long> deferralsByWorkflow = new TreeMap<>();
  private List<HotKey> hottestKeys = List.of();
  private long continuationsInFlight;
  private int mostAttempts;
  private long longestDeferralNanos;

  public long get(SchedulerCounter counter) {
    return totals[counter.ordinal()];
  }

  public void add(SchedulerCounter counter, long amount) {
    totals[counter.ordinal()] += amount;
  }

  public void increment(SchedulerCounter counter) {
    add(counter, 1);
  }

  /** How often this worker's requests were struck from a batch, by class and method. */
  public Map<String, Long> deferralsByWorkflow() {
    return Collections.unmodifiableMap(deferralsByWorkflow);
  }

  public void noteDeferral(String workflow) {
    deferralsByWorkflow.merge(workflow, 1L, Long::sum);
  }

  /** Of the requests that were deferred and have since been answered. */
  public int mostAttempts() {
    return mostAttempts;
  }

  /** The longest time from a request's first strike to the end of the batch that answered it. */
  public long longestDeferralNanos() {
    return longestDeferralNanos;
  }

  public void noteDeferredAnswer(int attempts, long deferralNanos) {
    mostAttempts = Math.max(mostAttempts, attempts);
    longestDeferralNanos = Math.max(longestDeferralNanos, deferralNanos);
  }

  /** This worker's busiest entities in the last batch that shared any, the busiest first. */
  public List<HotKey> hottestKeys() {
    return hottestKeys;
  }

  public void noteHottestKeys(List<HotKey> keys) {
    if (!keys.isEmpty()) {
      hottestKeys = keys;
    }
  }

  /** The continuations that this worker sent in the round now under way. */
  public long continuationsInFlight() {
    return continuationsInFlight;
  }

  public void setContinuationsInFlight(long count) {
    continuationsInFlight = count;
  }
}
