package baton.engine.batch;

import baton.engine.state.Change;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import baton.steps.bytes.SipHash;
import baton.steps.calls.CallBytes;
import baton.steps.calls.InternalCall;
import java.util.Arrays;

/**
 * The stored record of a request ID: a hash of the call that first used it, and that call's reply.
 * A retry with the same hash gets the reply, and a different call gets a conflict.
 *
 * @param internalCall for a wake or an answer, the bytes of its {@link InternalCall}, and else null
 */
public record RequestRecord(long fingerprint, SubmissionReply reply, byte[] internalCall) {
  private static final SubmissionReply.Status[] STATUSES = SubmissionReply.Status.values();

  /**
   * A keyed hash of a call. The key is secret, or an attacker could use someone's ID first with a
   * colliding call, and the victim would get that call's reply instead of a conflict.
   */
  public static long fingerprintOf(byte[] call, long secretKey) {
    return SipHash.of(secretKey, ~secretKey, CallBytes.identity(call));
  }

  public byte[] encode(ByteWriter scratch) {
    writeReply(scratch.clear().writeLong(fingerprint), reply);
    if (internalCall != null) {
      scratch.writeBytes(internalCall);
    }
    return scratch.toByteArray();
  }

  public static RequestRecord decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new RequestRecord(in.readLong(), readReply(in), in.hasMore() ? in.readBytes() : null);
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
