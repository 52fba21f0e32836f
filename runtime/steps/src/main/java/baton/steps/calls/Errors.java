package baton.steps.calls;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The JSON of an abort: an object with its "type" and "message". */
public final class Errors {
  private static final String TRACE_START = ",\"trace\":[";

  /** The space tells such a trace from one of 0.2, which counted in the log's digests. */
  private static final String TRACE_END = "] }";

  private static final String TYPE_START = "{\"type\":\"";

  private Errors() {}

  /** The length of that JSON up to the end of its type. A class's name has no quote in it. */
  public static int typeLength(byte[] json) {
    int end = Math.min(TYPE_START.length(), json.length);
    while (end < json.length && json[end] != '"') {
      end++;
    }
    return end;
  }

  /** Whether it is an exception of the JDK's, or an abort of Baton's that may quote one. */
  public static boolean mayBeWordedByTheJdk(byte[] json) {
    String start = new String(json, 0, typeLength(json), UTF_8);
    return start.startsWith(TYPE_START + "java.") || start.equals(TYPE_START + "baton.Unsupported");
  }

  /**
   * Adds a "trace" to the JSON of an abort.
   *
   * @param lines JSON strings, joined by commas
   * @param isLegacy whether to write it as 0.2 did, so that {@link #withoutTrace} leaves it in
   */
  public static byte[] withTrace(byte[] json, String lines, boolean isLegacy) {
    String error = new String(json, 0, json.length - 1, UTF_8);
    return (error + TRACE_START + lines + (isLegacy ? "]}" : TRACE_END)).getBytes(UTF_8);
  }

  /** The JSON of an abort as a program that does not trace gives it. */
  public static byte[] withoutTrace(byte[] json) {
    // No other error has a space before its last brace.
    if (json.length < 2 || json[json.length - 2] != ' ') {
      return json;
    }
    String error = new String(json, UTF_8);
    return (error.substring(0, error.lastIndexOf(TRACE_START)) + "}").getBytes(UTF_8);
  }

  /** Calls {@code getMessage}, which an application may have overridden. */
  public static byte[] json(Throwable error) {
    return write(new JsonWriter(), error).toByteArray();
  }

  /**
   * @throws ResultTooLarge if it is over {@code maxBytes}
   */
  public static byte[] json(Throwable error, int maxBytes) {
    return write(new JsonWriter(128, maxBytes), error).toByteArray();
  }

  static JsonWriter write(JsonWriter out, Throwable error) {
    String type =
        switch (error) {
          case StaleCall _ -> "baton.Unsupported";
          case ResultTooLarge _ -> "baton.LimitExceeded";
          default -> error.getClass().getName();
        };
    return write(out, type, error.getMessage());
  }

  public static byte[] json(String type, String message) {
    return write(new JsonWriter(), type, message).toByteArray();
  }

  private static JsonWriter write(JsonWriter out, String type, String message) {
    out.ascii("{\"type\":").string(type);
    return out.ascii(",\"message\":").string(message).mark('}');
  }
}
