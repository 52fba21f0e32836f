package baton.engine.schedule;

import baton.engine.batch.Batch;
import baton.engine.batch.Reply;
import java.util.List;

/**
 * A batch that has run to its end.
 *
 * @param replies one list for each of this worker's pieces
 * @param digest of every first reply; the same on all workers and under any placement, and the
 *     wrapping sum of the digests of the batches that were joined into this one
 */
public record Settlement(
    Batch batch, List<List<Reply>> replies, long digest, int rounds, Effort effort) {
  /**
   * @param work of the busiest worker, added up round by round
   * @param favoursRepair whether this traffic is usually run without huddles
   */
  public record Effort(long work, boolean favoursRepair) {}
}
