package baton.steps.calls;

/** The JSON of an abort: an object with its "type" and "message". */
public final class Errors {
  private Errors() {}

  /** Calls {@code getMessage}, which an application may have overridden. */
  public static byte[] json(Throwable error) {
    String type =
        switch (error) {
          case StaleCall _ -> "baton.Unsupported";
          case ResultTooLarge _ -> "baton.LimitExceeded";
          default -> error.getClass().getName();
        };
    return json(type, error.getMessage());
  }

  public static byte[] json(String type, String message) {
    JsonWriter out = new JsonWriter().ascii("{\"type\":").string(type);
    return out.ascii(",\"message\":").string(message).mark('}').toByteArray();
  }
}
