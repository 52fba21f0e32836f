package baton.engine.schedule;

import java.util.List;

/**
 * Totals since this scheduler was made. Other threads may read them, and see them a little late.
 */
public final class SchedulerCounters {
  /** An entity, and how many transactions of one batch touched it. */
  public record HotKey(String name, int transactionCount) {}

  private final long[] totals = new long[Counter.values().length];
  private volatile List<HotKey> hottestKeys = List.of();
  private volatile long continuationsInFlight;

  public long get(Counter counter) {
    return totals[counter.ordinal()];
  }

  /** This worker's busiest entities in the last batch that shared any, the busiest first. */
  public List<HotKey> hottestKeys() {
    return hottestKeys;
  }

  /** The continuations that this worker sent in the round now under way. */
  public long continuationsInFlight() {
    return continuationsInFlight;
  }

  void add(Counter counter, long amount) {
    totals[counter.ordinal()] += amount;
  }

  void increment(Counter counter) {
    add(counter, 1);
  }

  void noteHottestKeys(List<HotKey> keys) {
    if (!keys.isEmpty()) {
      hottestKeys = keys;
    }
  }

  void setContinuationsInFlight(long count) {
    continuationsInFlight = count;
  }
}
