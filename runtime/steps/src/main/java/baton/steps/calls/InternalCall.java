package baton.steps.calls;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Arrays;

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

  /**
   * Stores the entity as the present version would, and so without the values of dropped fields.
   */
  record Rewrite(String typeName, String key) implements InternalCall {}

  /** Takes removed keys out of the fences of an index's node. */
  record RenewFences(String key) implements InternalCall {
    @Override
    public String typeName() {
      return HiddenIndex.NODE_TYPE;
    }
  }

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
    ByteWriter out = new ByteWriter().writeRaw(CallBytes.INTERNAL, 0, CallBytes.INTERNAL.length);
    out.writeString(typeName()).writeString(key());
    if (this instanceof Answer answer) {
      out.writeString(answer.effectName).writeString(answer.effectId).writeString(answer.json);
    } else if (this instanceof Rewrite) {
      out.writeString(""); // No effect has this name.
    } else if (this instanceof RenewFences) {
      out.writeString(HiddenMembers.RENEW_FENCES); // Nor this.
    }
    return out.toByteArray();
  }

  static boolean isInternal(byte[] call) {
    byte[] prefix = CallBytes.INTERNAL;
    return call.length > prefix.length
        && call[0] == prefix[0]
        && Arrays.equals(call, 0, prefix.length, prefix, 0, prefix.length);
  }

  static InternalCall decode(byte[] call) {
    return decode(new ByteReader(call));
  }

  /** Leaves the reader at whatever {@link Catalogue#encode(InternalCall)} has added. */
  static InternalCall decode(ByteReader in) {
    in.skip(CallBytes.INTERNAL.length);
    String typeName = in.readString();
    String key = in.readString();
    if (!in.hasMore()) {
      return new Wake(typeName, key);
    }
    String effectName = in.readString();
    return switch (effectName) {
      case "" -> new Rewrite(typeName, key);
      case HiddenMembers.RENEW_FENCES -> new RenewFences(key);
      default -> new Answer(typeName, key, effectName, in.readString(), in.readString());
    };
  }

  /**
   * Whether this is the outcome of a wake or an answer that found nothing to do. It takes a
   * position in the order, but leaves no record of its request.
   */
  static boolean isGap(boolean hasCommitted, byte[] body) {
    return !hasCommitted && body.length == 0;
  }
}
