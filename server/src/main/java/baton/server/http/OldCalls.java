package baton.server.http;

import baton.engine.batch.Reply;
import baton.engine.batch.Submission;
import baton.steps.calls.BadCall;
import baton.steps.calls.Catalogue;
import java.util.function.Function;

/**
 * Calls that fit only code which a deploy has replaced. Such a call may be a retry, which is owed
 * its first reply. But it must not run or use up its ID, so the ID is looked up first. Only if that
 * is taken is the call submitted, to be told its reply or a conflict.
 */
final class OldCalls {
  private OldCalls() {}

  /** The call as the latest earlier code that it fits would have logged it, or else null. */
  static Submission.Call encode(Backend backend, String id, Function<Catalogue, byte[]> encoder) {
    for (Catalogue catalogue : backend.earlierCatalogues()) {
      try {
        return new Submission.Call(id, encoder.apply(catalogue));
      } catch (BadCall _) {
        // It may fit still older code.
      }
    }
    return null;
  }

  /** The look-up's reply is null if the worker could not tell. */
  static boolean isRetry(Reply lookedUp) {
    if (lookedUp == null) {
      throw Refusal.unavailable("this worker could not look up an earlier reply");
    }
    return lookedUp.status() != Reply.Status.UNKNOWN;
  }
}
