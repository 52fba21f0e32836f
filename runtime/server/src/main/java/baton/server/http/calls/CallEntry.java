package baton.server.http.calls;

import baton.engine.batch.Submission;
import baton.server.http.exchange.Refusal;
import baton.steps.calls.BadCall;
import baton.steps.calls.Catalogue;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * A single call or one of a batch, as one catalogue reads it: a call or else a refusal.
 *
 * @param id may be null if the entry is refused, or is a read
 * @param isMismatch whether it was the catalogue that refused, so that other code might not have
 */
record CallEntry(String id, Submission.Call call, Refusal refusal, boolean isMismatch) {
  /** Reads a request's entries. One that is not wanted is null, and takes no memory. */
  interface Reader {
    List<CallEntry> read(Catalogue catalogue, IntPredicate isWanted);
  }

  static CallEntry of(Submission.Call call) {
    return new CallEntry(call.requestId(), call, null, false);
  }

  /** A read's ID is only echoed, and may be null. */
  static CallEntry of(String id, byte[] call, Catalogue catalogue) {
    Submission.Call submission =
        catalogue.isRead(call) ? Submission.Call.read(call) : new Submission.Call(id, call);
    return new CallEntry(id, submission, null, false);
  }

  static CallEntry refused(String id, Refusal refusal) {
    return new CallEntry(id, null, refusal, false);
  }

  static CallEntry mismatch(String id, BadCall reason) {
    return new CallEntry(id, null, Refusal.of(reason), true);
  }
}
