package baton.steps;

import baton.abi.EntityType;

/** How a visit ends. */
public sealed interface Outcome {
  /** All that the transaction has logged, once it has committed or aborted. */
  default RequestLog log() {
    return RequestLog.NONE;
  }

  /** The transaction goes on wherever that entity name lives. */
  record Call(EntityType type, String key, byte[] message) implements Outcome {}

  /** The transaction goes on in a frame that is parked on another worker. */
  record Return(int worker, byte[] message) implements Outcome {}

  /** The workflow returned this JSON value, in UTF-8. */
  record Committed(byte[] resultJson, RequestLog log) implements Outcome {
    public Committed(byte[] resultJson) {
      this(resultJson, RequestLog.NONE);
    }
  }

  /**
   * The workflow threw. The JSON is an object with its "type" and "message". It is empty for a wake
   * or an answer that found nothing to do.
   */
  record Aborted(byte[] errorJson, RequestLog log) implements Outcome {
    public Aborted(byte[] errorJson) {
      this(errorJson, RequestLog.NONE);
    }
  }

  /**
   * The message answers a frame that is not parked here. That happens only to a speculative run
   * that this worker has already undone, so the host can drop it.
   */
  record Stranded() implements Outcome {}
}
