package baton.engine.scheduler.common;

import baton.abi.EntityType;
import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.DigestParts;
import baton.engine.batch.OutcomeDigest;
import baton.engine.batch.ReplyNote;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.batch.UnsteadyReplies;
import baton.engine.scheduler.wire.KeyTypes;
import baton.steps.bytes.ByteWriter;
import java.util.SortedMap;
import java.util.TreeMap;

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

  // For the notes. The marks are null if the batch has none.
  private final ByteWriter marks;
  private final SortedMap<Integer, byte[]> errors = new TreeMap<>();
  private DigestParts digests = DigestParts.ZERO;

  /** The buffer is this object's until {@link #close}. */
  public BatchInput(Batch batch, KeyTypes types, ByteWriter buffer) {
    firstPosition = batch.firstPosition();
    marks = batch.notesReplies() ? new ByteWriter() : null;
    this.types = types;
    part = new BatchPart.Writer(buffer, firstPosition);
  }

  /**
   * An imposed abort is logged with its error, since a replay might not meet it. So is one that a
   * replay would word otherwise, while the batch can have no notes.
   */
  public void addCall(Submission.Call call, SubmissionReply reply, boolean isImposed) {
    Invariants.require(!call.isRead(), "a read is never logged");
    int index = Math.toIntExact(reply.position() - firstPosition);
    boolean hasCommitted = reply.status() == SubmissionReply.Status.COMMITTED;
    byte[] body = reply.body();
    boolean skipsRun =
        isImposed || (marks == null && !hasCommitted && UnsteadyReplies.includesAbort(body));
    part.addCall(GROUP, index, call.requestId(), call.call(), skipsRun ? body : null);
    long own = OutcomeDigest.of(reply.position(), hasCommitted, body);
    digest += own;
    if (marks != null) {
      if (!hasCommitted && !isImposed && ReplyNote.errorToKeep(body) instanceof byte[] error) {
        errors.put(marks.size(), error);
      }
      marks.writeByte((byte) own);
      digests =
          digests.plusReply(
              own, OutcomeDigest.ofMeaning(reply.position(), hasCommitted, body, own));
    }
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
    digests = digests.plusWrites(writesDigest);
  }

  /** Says that the digest holds nothing of that entity. */
  public void addUndigested(EntityType type, String key) {
    part.addUndigested(type.number(), key);
  }

  public BatchReport close(BatchSources sources, int answerCount) {
    if (marks != null && marks.size() > 0) {
      part.addNotes(digests, marks.toByteArray(), errors);
    }
    return new BatchReport(
        firstPosition, sources.toArray(), part.takeCompressedPart(), digest, answerCount);
  }
}
