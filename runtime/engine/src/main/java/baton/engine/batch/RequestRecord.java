package baton.engine.batch;

import baton.engine.state.Change;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import baton.steps.calls.CallBytes;
import baton.steps.calls.InternalCall;
import baton.steps.calls.RetryTerms;
import java.util.Arrays;

/**
 * The stored record of a request ID: a hash of the call that first used it, and that call's reply.
 * A retry gets the reply, and a different call gets a conflict.
 *
 * @param internalCall for a wake or an answer, the bytes of its {@link InternalCall}, and else null
 * @param terms a client's call's {@link RetryTerms}, or null. They take an internal call's place
 */
public record RequestRecord(
    long fingerprint, SubmissionReply reply, byte[] internalCall, byte[] terms) {
  private static final SubmissionReply.Status[] STATUSES = SubmissionReply.Status.values();

  /** The fingerprint is the call's {@link CallBytes#fingerprint} under that key. */
  public static RequestRecord of(
      byte[] call, long fingerprint, long secretKey, SubmissionReply reply) {
    return InternalCall.isInternal(call)
        ? new RequestRecord(fingerprint, reply, call, null)
        : new RequestRecord(fingerprint, reply, null, RetryTerms.of(call, secretKey));
  }

  /** Whether that call, with that fingerprint, is the one that made this record. */
  public boolean isRetriedBy(byte[] call, long callFingerprint, long secretKey) {
    return terms == null
        ? fingerprint == callFingerprint
        : RetryTerms.admit(fingerprint, terms, call, secretKey);
  }

  public byte[] encode(ByteWriter scratch) {
    writeReply(scratch.clear().writeLong(fingerprint), reply);
    if (internalCall != null || terms != null) {
      scratch.writeBytes(internalCall != null ? internalCall : terms);
    }
    return scratch.toByteArray();
  }

  public static RequestRecord decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    long fingerprint = in.readLong();
    SubmissionReply reply = readReply(in);
    byte[] rest = in.hasMore() ? in.readBytes() : null;
    return rest != null && InternalCall.isInternal(rest)
        ? new RequestRecord(fingerprint, reply, rest, null)
        : new RequestRecord(fingerprint, reply, null, rest);
  }

  /**
   * A stored change as bases and compaction keep it: a record loses its internal call, which has an
   * entity's key and must not outlive that entity. Only the feed reads it, and only in deltas. The
   * rest stays, so that whether an ID has been used never depends on a compaction.
   */
  public static Change withoutInternalCall(Change change) {
    if (!change.isRequest() || change.isDeletion()) {
      return change;
    }
    byte[] value = change.value();
    ByteReader in = new ByteReader(value);
    try {
      in.skip(Long.BYTES);
      var _ = readReply(in);
      int end = in.position();
      return in.hasMore() && InternalCall.isInternal(in.readBytes())
          ? new Change(change.key(), Arrays.copyOf(value, end))
          : change;
    } catch (MalformedBytes _) {
      return change; // One unreadable record must not stop every base and compaction.
    }
  }

  public static void writeReply(ByteWriter out, SubmissionReply reply) {
    out.writeByte(reply.status().ordinal()).writeUnsigned(reply.position());
    out.writeUnsigned(reply.timeMillis()).writeBytes(reply.body());
  }

  public static SubmissionReply readReply(ByteReader in) {
    SubmissionReply.Status status = STATUSES[in.readBelow(STATUSES.length)];
    return new SubmissionReply(status, in.readUnsigned(), in.readUnsigned(), in.readBytes());
  }
}
