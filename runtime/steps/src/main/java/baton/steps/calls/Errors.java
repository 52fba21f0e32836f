package baton.steps.calls;

/** The JSON of an abort: an object with its "type" and "message". */
public final class Errors {
  private Errors() {}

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
