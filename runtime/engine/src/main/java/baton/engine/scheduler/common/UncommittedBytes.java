package baton.engine.scheduler.common;

import baton.engine.scheduler.wire.ActorMessage;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Counts bytes that others hold for an actor's batches until those are committed. It does not wait
 * for the settled position, which one long request can hold back for as long as it runs.
 */
public final class UncommittedBytes {
  private final Long2LongOpenHashMap byBatchPosition = new Long2LongOpenHashMap();
  private long total;

  public long total() {
    return total;
  }

  /** A request must have run in that batch, so that a manifest will name it. */
  public void add(long batchPosition, long bytes) {
    byBatchPosition.addTo(batchPosition, bytes);
    total += bytes;
  }

  /** It must hear of every manifest. */
  public void committed(ActorMessage.Committed committed) {
    for (int i = 0; total > 0 && i < committed.batchPositions().length; i++) {
      total -= byBatchPosition.remove(committed.batchPositions()[i]);
    }
  }
}
