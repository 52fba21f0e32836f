package baton.engine.batch;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;

/** Something that a client asks, and that takes a place in a batch. */
public sealed interface Submission {
  /** Runs a workflow. Equal targets, methods and argument values give equal {@code call} bytes. */
  record Call(String requestId, byte[] call) implements Submission {}

  /** Asks for the stored reply of an earlier call. */
  record Lookup(String requestId) implements Submission {}

  /** Asks for an entity's stored form, as the batch leaves it. */
  record Inspect(String typeName, String key) implements Submission {}

  default void writeTo(ByteWriter out) {
    switch (this) {
      case Call(String requestId, byte[] call) ->
          out.writeByte(0).writeString(requestId).writeBytes(call);
      case Lookup(String requestId) -> out.writeByte(1).writeString(requestId);
      case Inspect(String typeName, String key) ->
          out.writeByte(2).writeString(typeName).writeString(key);
    }
  }

  static Submission readFrom(ByteReader in) {
    return switch (in.readBelow(3)) {
      case 0 -> new Call(in.readString(), in.readBytes());
      case 1 -> new Lookup(in.readString());
      default -> new Inspect(in.readString(), in.readString());
    };
  }
}
