package baton.engine.replay;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.OutcomeDigest;
import baton.engine.batch.RequestRecord;
import baton.engine.batch.SubmissionReply;
import baton.steps.Outcome;
import baton.steps.bytes.ByteWriter;
import baton.steps.calls.CallBytes;
import java.util.ArrayList;
import java.util.List;

/** Turns the outcomes of replayed calls into their batches' digests and their IDs' records. */
final class ReplayedOutcomes {
  private final long fingerprintKey;
  private final ByteWriter scratch = new ByteWriter();
  private List<ReplayedCalls> replayed = new ArrayList<>();

  ReplayedOutcomes(long fingerprintKey) {
    this.fingerprintKey = fingerprintKey;
  }

  /** Returns the encoded {@link RequestRecord}, or null if the call leaves none. */
  byte[] add(Batch batch, BatchPart.LoggedCall logged, Outcome ofThisRun) {
    if (replayed.isEmpty() || replayed.getLast().batchPosition() != batch.firstPosition()) {
      replayed.add(
          new ReplayedCalls(batch.firstPosition(), logged.position(), new BatchComparison()));
    }
    Outcome outcome = logged.asFirstWorded(ofThisRun);
    replayed.getLast().comparison().addCall(batch, logged, outcome);

    SubmissionReply.Status status =
        outcome instanceof Outcome.Committed
            ? SubmissionReply.Status.COMMITTED
            : SubmissionReply.Status.ABORTED;
    SubmissionReply reply =
        new SubmissionReply(
            status, logged.position(), batch.timeMillis(), OutcomeDigest.bodyOf(outcome));
    if (reply.isGap()) {
      return null;
    }
    byte[] call = logged.call().call();
    return RequestRecord.of(
            call, CallBytes.fingerprint(call, fingerprintKey), fingerprintKey, reply)
        .encode(scratch);
  }

  /** Adds the writes since the last time to the batch of the last call, if there is one. */
  void takeFrom(ReplayedWrites writes) {
    if (!replayed.isEmpty()) {
      writes.moveTo(replayed.getLast().comparison());
    }
  }

  /** See {@link BatchComparison#mayDiffer}. */
  boolean mayLastBatchDiffer() {
    return !replayed.isEmpty() && replayed.getLast().comparison().mayDiffer();
  }

  /** The calls since the last time, batch by batch. */
  List<ReplayedCalls> take() {
    List<ReplayedCalls> taken = replayed;
    replayed = new ArrayList<>();
    return taken;
  }
}
