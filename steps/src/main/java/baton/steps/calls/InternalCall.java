package baton.steps.calls;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;

/**
 * A transaction that a worker submits on an entity's behalf. It is logged like a client's call, and
 * the record of its request keeps these bytes, so that it can be reported without the application.
 * Its request ID is a dated one that the worker chose, which the application never sees.
 */
public sealed interface InternalCall {
  /** The simple name of the entity's class. */
  String typeName();

  String key();

  /** Wakes the entity if its timer is due. */
  record Wake(String typeName, String key) implements InternalCall {}

  /**
   * Answers an effect if it is still pending.
   *
   * @param effectName the simple name of the effect's class
   * @param json the answer, which is {@code null} as JSON for an effect that expects nothing
   */
  record Answer(String typeName, String key, String effectName, String effectId, String json)
      implements InternalCall {}

  /** How many characters at the end of its request ID are the same for every try. */
  int STABLE_ID_CHARS = 12;

  /** Each try has another request ID, so the quarantine knows it by this. */
  static String stableName(String requestId) {
    return "internal-" + requestId.substring(Math.max(0, requestId.length() - STABLE_ID_CHARS));
  }

  /** As {@code Class/key}. */
  default String entity() {
    return typeName() + "/" + key();
  }

  default byte[] toBytes() {
    // The zero is where a client's call has the length of its workflow's name, so none can match.
    ByteWriter out = new ByteWriter().writeByte(CallBytes.INTERNAL).writeByte(0);
    out.writeString(typeName()).writeString(key());
    if (this instanceof Answer answer) {
      out.writeString(answer.effectName).writeString(answer.effectId).writeString(answer.json);
    }
    return out.toByteArray();
  }

  static boolean isInternal(byte[] call) {
    return call.length > 1 && call[0] == CallBytes.INTERNAL && call[1] == 0;
  }

  static InternalCall decode(byte[] call) {
    ByteReader in = new ByteReader(call);
    in.skip(2);
    String typeName = in.readString();
    String key = in.readString();
    return in.hasMore()
        ? new Answer(typeName, key, in.readString(), in.readString(), in.readString())
        : new Wake(typeName, key);
  }

  /**
   * Whether this is the outcome of one that found nothing to do. That leaves a gap, and no record.
   */
  static boolean isGap(boolean hasCommitted, byte[] body) {
    return !hasCommitted && body.length == 0;
  }
}
