package baton.engine.schedule;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.ClientRequest;
import baton.engine.batch.RequestAnswer;
import baton.engine.replay.ReplayedCalls;
import baton.steps.RequestLog;
import java.util.List;

/**
 * The result of a batch on one worker. The batch has run but is not yet durable, so none of this
 * may reach a client or a disk until its manifest has been committed to the log.
 *
 * @param answers for some of this worker's requests, from this batch or an earlier one
 * @param returned fresh requests for which there was no room, to be queued again
 * @param logPart the second of this worker's {@link BatchPart}s, which may be empty
 * @param requestLogs what the transactions that ended on this worker have logged; none in a replay
 * @param totals the same on every worker
 * @param replayed on worker zero, what each host has done for each batch of a replay
 */
public record BatchResult(
    Batch batch,
    long endPosition,
    List<RequestAnswer> answers,
    List<ClientRequest> returned,
    byte[] logPart,
    List<RequestLog> requestLogs,
    Totals totals,
    List<ReplayedCalls> replayed) {
  /**
   * Sums over all workers.
   *
   * @param digest a hash of all outcomes. A replay must arrive at the same one, however the keys
   *     are placed
   * @param memoryBytes roughly the memory that the batch took on all workers together
   * @param needsSnapshot whether any worker holds so many changes in memory that the next batch
   *     must wait for a snapshot
   * @param skippedPositions those at its end that it leaves out, so that the next batch begins
   *     where a rehearsal has assumed. Zero in a replay
   */
  public record Totals(
      long digest, int rounds, long memoryBytes, boolean needsSnapshot, long skippedPositions) {}

  static BatchResult ofReplay(
      Batch last,
      long endPosition,
      long digest,
      int rounds,
      boolean needsSnapshot,
      List<ReplayedCalls> replayed) {
    return new BatchResult(
        last,
        endPosition,
        List.of(),
        List.of(),
        new byte[0],
        List.of(),
        new Totals(digest, rounds, 0, needsSnapshot, 0),
        replayed);
  }
}
