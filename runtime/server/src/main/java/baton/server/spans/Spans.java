package baton.server.spans;

import baton.engine.batch.RequestAnswer;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.steps.PendingEffect;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Where a worker reports its spans. Any thread may use it, and none has to wait. */
public interface Spans {
  /** For a worker that exports none, and so never loads OpenTelemetry. */
  Spans NONE = new Spans() {};

  /**
   * An HTTP request that came with a trace's context.
   *
   * @param tracestate may be null
   */
  record Caller(String traceparent, String tracestate, long arrivedNanos) {}

  /** One attempt to deliver an effect. */
  interface Delivery {
    Delivery UNTRACED = new Delivery() {};

    /** What the receiver needs to continue the trace. */
    default Map<String, String> headers() {
      return Map.of();
    }

    default void end(boolean wasAccepted) {}
  }

  /** Returns what takes the call's reply, which is null if the client must retry. */
  default Consumer<SubmissionReply> arrived(Caller caller, String workflow, Submission.Call call) {
    return _ -> {};
  }

  /** Comes before the batch is durable, and so before any of its effects can be delivered. */
  default void ran(List<RequestAnswer> answers) {}

  default Delivery delivering(PendingEffect effect) {
    return Delivery.UNTRACED;
  }
}
