package baton.engine.schedule;

import baton.engine.batch.Batch;
import baton.engine.batch.OutcomeDigest;
import baton.engine.batch.SubmissionReply;
import baton.engine.schedule.plan.BatchOrder;
import baton.steps.Outcome;
import baton.steps.RequestLog;
import baton.steps.bytes.ByteReader;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Sends the outcome of each transaction that ends on this worker to its origin, which replies to
 * the client, and to the worker that stores its request ID, which records it for retries. It also
 * sums the outcomes' hashes into the digest that a replay must match.
 */
final class Outcomes {
  private final RoundOutbox outbox;
  private final BatchOrder order;
  private final Batch batch;
  private final Map<Integer, RequestLog> logs = new TreeMap<>();
  private long digest;

  Outcomes(RoundOutbox outbox, BatchOrder order, Batch batch) {
    this.outbox = outbox;
    this.order = order;
    this.batch = batch;
  }

  static SubmissionReply readReply(ByteReader in, Batch batch, int transaction) {
    SubmissionReply.Status status =
        in.readBoolean() ? SubmissionReply.Status.COMMITTED : SubmissionReply.Status.ABORTED;
    return new SubmissionReply(
        status, batch.firstPosition() + transaction, batch.timeMillis(), in.readBytes());
  }

  /** Returns what it adds to the digest. */
  long send(int transaction, int deduplicator, Outcome outcome) {
    boolean hasCommitted = outcome instanceof Outcome.Committed;
    byte[] body = OutcomeDigest.bodyOf(outcome);
    SubBatch.sendResult(outbox, order, transaction, hasCommitted, body);

    if (!outcome.log().lines().isEmpty()) {
      logs.put(transaction, outcome.log());
    }
    if (deduplicator == RequestDeduplicator.NONE) {
      return 0; // A replay does not run reads.
    }
    RequestDeduplicator.sendOutcome(outbox, deduplicator, transaction, hasCommitted, body);
    long own = OutcomeDigest.of(batch.firstPosition() + transaction, outcome);
    digest += own;
    return own;
  }

  /**
   * The lines that the application logged. They are written by the worker where the transaction
   * ended.
   */
  List<RequestLog> logs() {
    return List.copyOf(logs.values());
  }

  /**
   * Removes from the digest a transaction that was struck after its outcome had been sent. Those
   * who received the outcome learn of the strike in the VERDICT round.
   */
  void takeBack(int transaction, long itsDigest) {
    logs.remove(transaction);
    digest -= itsDigest;
  }

  long digest() {
    return digest;
  }
}
