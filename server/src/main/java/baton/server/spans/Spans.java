package baton.server.spans;

import baton.engine.batch.Reply;
import baton.engine.batch.Submission;
import baton.steps.PendingEffect;
import java.util.Map;

/** Where a worker reports its spans. Any thread may use it. */
public interface Spans {
  /** For a worker that exports none, and so never loads OpenTelemetry. */
  Spans NONE =
      new Spans() {
        @Override
        public void answered(Caller caller, String workflow, Submission.Call call, Reply reply) {}

        @Override
        public Delivery delivering(PendingEffect effect) {
          return Delivery.UNTRACED;
        }
      };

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

  /** Never blocks. The reply is null if the client must retry. */
  void answered(Caller caller, String workflow, Submission.Call call, Reply reply);

  /** It may wait briefly for the context of the request that sent the effect. */
  Delivery delivering(PendingEffect effect);
}
