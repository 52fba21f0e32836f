package baton.server.http.calls;

import baton.engine.batch.Submission;
import baton.server.http.exchange.Refusal;
import baton.steps.calls.BadCall;
import baton.steps.calls.Catalogue;

/**
 * A single call or one of a batch, as one catalogue reads it: a call or else a refusal.
 *
 * @param id may be null if the entry is refused, or is a read
 * @param isMisfit whether it was the catalogue that refused, so that other code might not have
 */
record Entry(String id, Submission.Call call, Refusal refusal, boolean isMisfit) {
  static Entry of(Submission.Call call) {
    return new Entry(call.requestId(), call, null, false);
  }

  /** A read's ID is only echoed, and may be null. */
  static Entry of(String id, byte[] call, Catalogue catalogue) {
    Submission.Call submission =
        catalogue.isRead(call) ? Submission.Call.read(call) : new Submission.Call(id, call);
    return new Entry(id, submission, null, false);
  }

  static Entry refused(String id, Refusal refusal) {
    return new Entry(id, null, refusal, false);
  }

  static Entry misfit(String id, BadCall reason) {
    return new Entry(id, null, Refusal.of(reason), true);
  }
}
