package baton.engine.cluster.membership;

import java.util.BitSet;

/**
 * Decides when a worker has fetched enough of the partitions that it will gain. The cluster stands
 * still while it fetches the rest, so it should be within one snapshot of the latest. Under steady
 * traffic it may never get that close, so it has a bounded number of passes, each of which ends at
 * the snapshot that was the latest when the pass began.
 */
final class CatchUp {
  private static final int MAX_PASSES = 10;

  private final BitSet partitions;
  private final BitSet fetched;
  private long goalNumber;
  private int passCount;

  /**
   * @param fetched the partitions that it does not keep yet
   * @param promoted those that it will own, and may so far be only an unfinished standby of
   */
  CatchUp(BitSet fetched, BitSet promoted, long latestNumber) {
    this.fetched = fetched;
    partitions = (BitSet) fetched.clone();
    partitions.or(promoted);
    goalNumber = latestNumber;
  }

  BitSet partitions() {
    return partitions;
  }

  BitSet fetched() {
    return fetched;
  }

  /** Notes the snapshot that the worker holds, and returns whether that is enough. */
  boolean reached(long heldNumber, long latestNumber) {
    if (heldNumber >= goalNumber) {
      passCount++;
      goalNumber = latestNumber;
    }
    return heldNumber >= latestNumber - 1 || passCount >= MAX_PASSES;
  }
}
