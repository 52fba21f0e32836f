package baton.engine.replay;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.OutcomeDigest;
import baton.engine.batch.RequestRecord;
import baton.engine.batch.SubmissionReply;
import baton.steps.Outcome;
import baton.steps.bytes.ByteWriter;
import baton.steps.calls.InternalCall;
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
  byte[] add(Batch batch, BatchPart.LoggedCall logged, Outcome outcome) {
    ReplayedCalls own =
        new ReplayedCalls(
            batch.firstPosition(),
            OutcomeDigest.of(logged.position(), outcome),
            1,
            logged.position(),
            logged.call().requestId());
    boolean isSameBatch =
        !replayed.isEmpty() && replayed.getLast().batchPosition() == own.batchPosition();
    replayed.add(isSameBatch ? replayed.removeLast().plus(own) : own);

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
    return new RequestRecord(
            RequestRecord.fingerprintOf(call, fingerprintKey),
            reply,
            InternalCall.isInternal(call) ? call : null)
        .encode(scratch);
  }

  /** Adds the digest of some writes to the batch of the last call. */
  void addWrites(long digest) {
    if (digest != 0) {
      replayed.add(replayed.removeLast().plusDigest(digest));
    }
  }

  /** The calls since the last time, batch by batch. */
  List<ReplayedCalls> take() {
    List<ReplayedCalls> taken = replayed;
    replayed = new ArrayList<>();
    return taken;
  }
}
