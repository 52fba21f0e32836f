package baton.engine.scheduler.origin;

import java.util.BitSet;

/**
 * A heuristic: notices that a shard has stalled, as that of a frozen worker does. The requests that
 * need it then wait in no queue that a smaller {@link AdmissionWindow} would shorten. They would
 * only fill the window, and keep out all that could run. An origin does not know where a traveller
 * is, so meanwhile only the requests of about the last target time count.
 *
 * <p>A shard has stalled if none of the travellers that set out there is heard of again, while
 * others are. An overloaded host does not look like that, since it delays those of all shards.
 */
final class StalledShards {
  private static final long MIN_SILENCE_NANOS = 1_000_000_000;

  /** Fewer travellers may be late, or come back, by chance. */
  private static final int MIN_TRAVELLERS = 8;

  private static final long PERIOD_NANOS = AdmissionWindow.TARGET_NANOS / 2;

  // By shard: how many have set out there since one was last heard of, and when the first of those
  // did, as a time and as the count of all that had been heard of.
  private final int[] unheardCounts;
  private final long[] sinceNanos;
  private final long[] sinceHeardCounts;

  private final BitSet stalled = new BitSet();
  private long heardCount;

  // The requests under way that were admitted in that period, and in the one before.
  private long period;
  private int thisPeriodCount;
  private int lastPeriodCount;

  StalledShards(int shardCount) {
    unheardCounts = new int[shardCount];
    sinceNanos = new long[shardCount];
    sinceHeardCounts = new long[shardCount];
  }

  void setOutAt(int shard, long nowNanos) {
    if (unheardCounts[shard]++ == 0) {
      sinceNanos[shard] = nowNanos;
      sinceHeardCounts[shard] = heardCount;
    } else if (unheardCounts[shard] > MIN_TRAVELLERS
        && heardCount - sinceHeardCounts[shard] > MIN_TRAVELLERS
        && nowNanos - sinceNanos[shard] > MIN_SILENCE_NANOS) {
      stalled.set(shard);
    }
  }

  /** A traveller that set out at that shard has come back, or has run on a host. */
  void heardOf(int shard) {
    heardCount++;
    unheardCounts[shard] = 0;
    stalled.clear(shard);
  }

  void admitted(long nowNanos) {
    advance(nowNanos);
    thisPeriodCount++;
  }

  /** A request that was admitted then has run, or is heavy. */
  void leftWindow(long admittedNanos) {
    long age = period - Math.floorDiv(admittedNanos, PERIOD_NANOS);
    thisPeriodCount -= age == 0 ? 1 : 0;
    lastPeriodCount -= age == 1 ? 1 : 0;
  }

  /** How many of the requests that are under way count against the window. */
  int countedOf(int underWayCount) {
    return stalled.isEmpty() ? underWayCount : thisPeriodCount + lastPeriodCount;
  }

  private void advance(long nowNanos) {
    long next = Math.floorDiv(nowNanos, PERIOD_NANOS);
    if (next != period) {
      lastPeriodCount = next == period + 1 ? thisPeriodCount : 0;
      thisPeriodCount = 0;
      period = next;
    }
  }
}
