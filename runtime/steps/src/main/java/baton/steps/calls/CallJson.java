package baton.steps.calls;

import baton.steps.bytes.ByteReader;
import java.nio.charset.StandardCharsets;

/**
 * A client's call, read back from its {@link CallBytes}. It needs no application, so it also reads
 * the calls of a workflow that a deploy has removed.
 *
 * @param key the target's key, or null for a static workflow
 * @param arguments a JSON array that makes the same call if it is sent again
 */
public record CallJson(String key, String arguments) {
  public static CallJson of(byte[] call) {
    ByteReader in = new ByteReader(call);
    boolean hasTarget = (in.readByte() & CallBytes.HAS_TARGET) != 0;
    in.skipString();
    String key = hasTarget ? in.readString() : null;
    JsonWriter out = new JsonWriter().mark('[');
    for (boolean isFirst = true; CallBytes.hasArgument(in); isFirst = false) {
      value(in, isFirst ? out : out.mark(','));
    }
    return new CallJson(key, text(out.mark(']')));
  }

  private static void value(ByteReader in, JsonWriter out) {
    switch (in.readBelow(CallBytes.OBJECT + 1)) {
      case CallBytes.FALSE -> out.ascii("false");
      case CallBytes.TRUE -> out.ascii("true");
      case CallBytes.INTEGER -> out.number(in.readSigned());
      case CallBytes.DECIMAL -> out.ascii(in.readString());
      case CallBytes.DOUBLE -> fraction(Double.longBitsToDouble(in.readLong()), out);
      case CallBytes.STRING -> out.string(in.readString());
      case CallBytes.LIST, CallBytes.SET -> elements(in, out);
      case CallBytes.MAP, CallBytes.OBJECT -> members(in, out);
      default -> out.ascii("null");
    }
  }

  private static void fraction(double value, JsonWriter out) {
    if (Double.isFinite(value)) {
      out.ascii(Double.toString(value));
    } else {
      out.string(Double.toString(value));
    }
  }

  private static void elements(ByteReader in, JsonWriter out) {
    out.mark('[');
    for (boolean isFirst = true; !CallBytes.takeEnd(in); isFirst = false) {
      value(in, isFirst ? out : out.mark(','));
    }
    out.mark(']');
  }

  private static void members(ByteReader in, JsonWriter out) {
    out.mark('{');
    for (boolean isFirst = true; !CallBytes.takeEnd(in); isFirst = false) {
      JsonWriter name = new JsonWriter();
      value(in, name);
      if (!isFirst) {
        out.mark(',');
      }
      if (name.array()[0] == '"') {
        out.raw(name.toByteArray());
      } else {
        out.string(text(name)); // A map's key may be a number, which JSON needs in quotes.
      }
      value(in, out.mark(':'));
    }
    out.mark('}');
  }

  private static String text(JsonWriter json) {
    return new String(json.array(), 0, json.size(), StandardCharsets.UTF_8);
  }
}
