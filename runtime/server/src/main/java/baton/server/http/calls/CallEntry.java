package baton.server.http.calls;

import baton.engine.batch.Submission;
import baton.server.http.exchange.DerivedIds;
import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.Refusal;
import baton.steps.calls.BadCall;
import baton.steps.calls.Catalogue;
import baton.steps.calls.RetryTerms;
import baton.steps.calls.UnorderedArrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/**
 * A single call or one of a batch, as one catalogue reads it: a call or else a refusal.
 *
 * @param id may be null if the entry is refused, or is a read
 * @param isMismatch whether other code, or an earlier release, might not have refused it
 * @param callIfTaken what may be submitted once the ID is known to be used, or null
 */
record CallEntry(
    String id,
    Submission.Call call,
    Refusal refusal,
    boolean isMismatch,
    Submission.Call callIfTaken) {
  /**
   * Reads a request's entries. One that is not wanted is null, and takes no memory. The operator
   * may replace what each entry says of its arrays.
   */
  interface Reader {
    List<CallEntry> read(
        Catalogue catalogue, UnaryOperator<UnorderedArrays> unordered, IntPredicate isWanted);
  }

  /** The ID is the client's, which for a signed-in user is not that of the call. */
  static CallEntry of(String id, Submission.Call call) {
    return new CallEntry(id, call, null, false, call);
  }

  /** A read's ID is only echoed, and may be null. */
  static CallEntry of(HttpExchange exchange, String id, byte[] encoded, Catalogue catalogue) {
    byte[] call = exchange.user == null ? encoded : exchange.user.sign(encoded, catalogue);
    if (catalogue.isRead(call)) {
      return new CallEntry(id, Submission.Call.read(call), null, false, null);
    }
    Submission.Call submission = new Submission.Call(exchange.storedId(id), call);
    if (RequestIds.isPadded(id)) {
      return new CallEntry(id, null, RequestIds.PADDED, true, submission);
    }
    return exchange.isReserved(id, catalogue)
        ? new CallEntry(id, null, DerivedIds.RESERVED, true, submission)
        : of(id, submission);
  }

  static CallEntry refused(String id, Refusal refusal) {
    return new CallEntry(id, null, refusal, false, null);
  }

  static CallEntry mismatch(String id, BadCall reason) {
    return new CallEntry(id, null, Refusal.of(reason), true, null);
  }

  boolean isRead() {
    return call != null && call.isRead();
  }

  /** Whether the same code could yet find it to be a retry, after a refusal or a conflict. */
  boolean mayMatchWhenReread() {
    return callIfTaken != null && (call == null || RetryTerms.needsGuesses(call.call()));
  }
}
