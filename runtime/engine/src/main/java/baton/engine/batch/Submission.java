package baton.engine.batch;

/**
 * What a client can ask of the engine: a call, a look-up of a stored reply, or an inspection of an
 * entity. Each is ordered in a batch.
 */
public sealed interface Submission {
  /** Runs a workflow. Equal targets, methods and argument values give equal {@code call} bytes. */
  record Call(String requestId, byte[] call) implements Submission {
    /** A call of a read-only workflow. It has no ID, and is never logged. */
    public static Call read(byte[] call) {
      return new Call("", call);
    }

    @Override
    public boolean isRead() {
      return requestId.isEmpty();
    }
  }

  /**
   * Asks for the stored reply of an earlier call.
   *
   * @param wantsBody if false, the worker that admitted it drops the reply's body on arrival, so
   *     that a group of any size has room. No other worker is told.
   */
  record Lookup(String requestId, boolean wantsBody) implements Submission {
    public Lookup(String requestId) {
      this(requestId, true);
    }
  }

  /** Asks for an entity's stored form, as the batch finds it. */
  record Inspect(String typeName, String key) implements Submission {}

  default boolean isRead() {
    return false;
  }

  /** What it is about, for a trace. */
  default String name() {
    return switch (this) {
      case Call call -> call.isRead() ? "a read" : call.requestId();
      case Lookup lookup -> "a look-up of " + lookup.requestId();
      case Inspect(String typeName, String key) -> "an inspection of " + typeName + "/" + key;
    };
  }
}
