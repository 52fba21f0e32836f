package baton.abi.run;

import baton.steps.Outcome;
import baton.steps.calls.Endpoint;
import baton.steps.calls.Errors;
import baton.steps.calls.ResultTooLarge;
import java.nio.charset.StandardCharsets;

/**
 * Turns the workflow's result or exception into an {@link Outcome}. It runs as a step like any
 * other, because accessors and {@code getMessage} may be the application's code, and may make
 * remote calls.
 */
final class OutcomeFrame extends Frame {
  OutcomeFrame() {
    super(NEVER_SENT);
  }

  @Override
  public Object resume() {
    Execution execution = Execution.current();
    Throwable thrown = execution.thrown;
    execution.checkOnLeaving();
    if (thrown != null) {
      return aborted(execution, thrown);
    }
    Endpoint endpoint = execution.program.endpoint(execution.transaction.endpoint);
    if (endpoint.isInternal()) {
      return (boolean) execution.answer
          ? new Outcome.Committed("null".getBytes(StandardCharsets.US_ASCII))
          : new Outcome.Aborted(new byte[0]);
    }
    try {
      int maxBytes = execution.meter.limits().valueBytes();
      // On a fiber, the writing may pause half way while other transactions finish, so it cannot
      // use the buffer that they share.
      byte[] scratch = execution.fiber == null ? execution.jsonScratch : new byte[160];
      byte[] json = endpoint.resultJson(execution.answer, maxBytes, scratch);
      execution.checkOnLeaving(); // An accessor may have stored something.
      return new Outcome.Committed(json);
    } catch (ResultTooLarge tooLarge) {
      throw execution.meter.limitExceeded(tooLarge.getMessage());
    }
  }

  /** The one place where an exception becomes a reply. */
  static Outcome aborted(Execution execution, Throwable cause) {
    Throwable thrown = JvmExceptions.inReply(cause, execution);
    int maxBytes = execution.meter.limits().valueBytes();
    byte[] json;
    try {
      json = Errors.json(thrown, maxBytes);
    } catch (ResultTooLarge _) {
      json =
          Errors.json(
              "baton.LimitExceeded",
              "the exception's message is over " + maxBytes + " bytes of JSON");
    } catch (Throwable fromGetMessage) {
      if (execution.mustRethrow(fromGetMessage)) {
        throw fromGetMessage;
      }
      json = Errors.json(thrown.getClass().getName(), null);
    }
    return new Outcome.Aborted(
        execution.program.isTracing() ? StackTraces.addTo(json, thrown) : json);
  }
}
