package baton.engine.scheduler.common;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/** The positions of the writes that one batch has read, and that may not be committed yet. */
public final class BatchSources {
  private final long firstPosition;
  private final LongOpenHashSet positions = new LongOpenHashSet(4);

  public BatchSources(long firstPosition) {
    this.firstPosition = firstPosition;
  }

  /**
   * Only the batch that wrote a value is its source. A later reader is not, and neither is an
   * earlier batch of the same actor, since waiting for those could make a cycle.
   */
  public void add(long written, long settledPosition) {
    if (written >= settledPosition && written < firstPosition) {
      positions.add(written);
    }
  }

  public long[] toArray() {
    return positions.toLongArray();
  }
}
