package baton.engine.scheduler.common;

import baton.abi.EntityType;
import baton.engine.batch.BatchPart;
import baton.engine.batch.OutcomeDigest;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.scheduler.wire.KeyTypes;
import baton.steps.bytes.ByteWriter;

/**
 * Writes what the log keeps of one batch: the calls that took effect, and the keys that they used.
 */
public final class BatchInput {
  /** A batch's requests may depend on each other, so they are all in one group. */
  private static final int GROUP = 0;

  private final long firstPosition;
  private final KeyTypes types;
  private final BatchPart.Writer part;
  private long digest;

  /** The buffer is this object's until {@link #close}. */
  public BatchInput(long firstPosition, KeyTypes types, ByteWriter buffer) {
    this.firstPosition = firstPosition;
    this.types = types;
    part = new BatchPart.Writer(buffer, firstPosition);
  }

  /** An imposed abort is logged with its error, since a replay might not meet it. */
  public void addCall(Submission.Call call, SubmissionReply reply, boolean isImposed) {
    Invariants.require(!call.isRead(), "a read is never logged");
    int index = Math.toIntExact(reply.position() - firstPosition);
    part.addCall(GROUP, index, call.requestId(), call.call(), isImposed ? reply.body() : null);
    digest +=
        OutcomeDigest.of(
            reply.position(), reply.status() == SubmissionReply.Status.COMMITTED, reply.body());
  }

  /** A record's key is left out, since its call has it. */
  public void addKey(EntityType type, String key, boolean isWritten) {
    if (!types.isRecord(type)) {
      part.addKey(isWritten ? GROUP : BatchPart.ONLY_READ, type.number(), key);
    }
  }

  /** Adds the digests of some {@link baton.engine.run.EntityChange}s. */
  public void addWrites(long writesDigest) {
    digest += writesDigest;
  }

  /** Says that the digest holds nothing of that entity. */
  public void addUndigested(EntityType type, String key) {
    part.addUndigested(type.number(), key);
  }

  public BatchReport close(BatchSources sources, boolean isAwaited) {
    return new BatchReport(
        firstPosition, sources.toArray(), part.takeCompressedPart(), digest, isAwaited);
  }
}
