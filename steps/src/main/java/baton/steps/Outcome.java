package baton.steps;

/** How a visit ends. */
public sealed interface Outcome {
  /** The transaction goes on wherever that entity name lives. */
  record Call(EntityType type, String key, byte[] message) implements Outcome {}

  /** The transaction goes on in a frame that is parked on another worker. */
  record Return(int worker, byte[] message) implements Outcome {}

  /** The workflow returned this JSON value, in UTF-8. */
  record Committed(byte[] resultJson) implements Outcome {}

  /** The workflow threw. The JSON is an object with its "type" and "message". */
  record Aborted(byte[] errorJson) implements Outcome {}

  /** The message answers a frame that is not parked here, so a repair is on its way. */
  record Stranded() implements Outcome {}
}
