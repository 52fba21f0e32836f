package baton.engine.batch;

/** Something that a client asks, and that takes a place in a batch. */
public sealed interface Submission {
  /** Runs a workflow. Equal targets, methods and argument values give equal {@code call} bytes. */
  record Call(String requestId, byte[] call) implements Submission {}

  /** Asks for the stored reply of an earlier call. */
  record Lookup(String requestId) implements Submission {}

  /** Asks for an entity's stored form, as the batch finds it. */
  record Inspect(String typeName, String key) implements Submission {}

  /** What it is about, for a trace. */
  default String name() {
    return switch (this) {
      case Call call -> call.requestId();
      case Lookup lookup -> "a look-up of " + lookup.requestId();
      case Inspect(String typeName, String key) -> "an inspection of " + typeName + "/" + key;
    };
  }
}
