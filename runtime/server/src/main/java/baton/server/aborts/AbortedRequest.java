package baton.server.aborts;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.steps.bytes.Tag;
import baton.steps.calls.Errors;
import java.util.Arrays;

/**
 * One request that aborted, cut down to a bounded size.
 *
 * @param id for a read, which has none, a name made from its position and its arguments
 * @param call empty if it was too large to keep
 */
public record AbortedRequest(
    @Tag(1) String id,
    @Tag(2) long position,
    @Tag(3) long timeMillis,
    @Tag(4) byte[] call,
    @Tag(5) byte[] errorJson) {
  private static final int MAX_CALL_BYTES = 16 << 10;
  private static final int MAX_ERROR_BYTES = 4 << 10;
  private static final byte[] NOT_KEPT = {};

  static AbortedRequest of(Submission.Call call, SubmissionReply reply) {
    byte[] error = reply.body();
    if (error.length > MAX_ERROR_BYTES) {
      AbortError shortened = AbortError.parse(error);
      error = Errors.json(shortened.type(), shortened.message());
    }
    byte[] kept = call.call().length > MAX_CALL_BYTES ? NOT_KEPT : call.call();
    String id =
        call.isRead()
            ? "read-" + reply.position() + "-" + Integer.toHexString(Arrays.hashCode(kept))
            : call.requestId();
    return new AbortedRequest(id, reply.position(), reply.timeMillis(), kept, error);
  }

  public boolean hasCall() {
    return call.length > 0;
  }

  public AbortError failure() {
    return AbortError.parse(errorJson);
  }
}
