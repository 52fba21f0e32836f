package baton.steps.run;

/**
 * Takes out of the JVM's own exceptions what would differ between workers. The reason given for a
 * null pointer depends on which copy of a split method was running, and a failed cast names the
 * address of a class loader.
 */
public final class JvmExceptions {
  private JvmExceptions() {}

  /** Returns what a handler is to see. A fault in generated code gets past every handler. */
  public static Throwable caught(Throwable thrown) {
    if (isBadCode(thrown)) {
      throw Execution.current().meter.unsupported("Baton failed to run this code: " + thrown);
    }
    return steady(thrown);
  }

  static boolean isBadCode(Throwable thrown) {
    return thrown instanceof LinkageError;
  }

  /** The same exception, or one like it with a shorter message. Applying it twice is harmless. */
  static Throwable steady(Throwable thrown) {
    if (thrown.getClass() == NullPointerException.class) {
      String action = before(thrown.getMessage(), "Cannot ", " because ");
      return action == null ? thrown : inPlaceOf(thrown, new NullPointerException(action));
    } else if (thrown.getClass() == ClassCastException.class) {
      String message = thrown.getMessage();
      String cast =
          message != null && message.contains("' @") ? before(message, "class ", " (") : null;
      return cast == null ? thrown : inPlaceOf(thrown, new ClassCastException(cast));
    }
    return thrown;
  }

  private static String before(String message, String start, String cut) {
    int end = message != null && message.startsWith(start) ? message.indexOf(cut) : -1;
    return end < 0 ? null : message.substring(0, end);
  }

  private static Throwable inPlaceOf(Throwable original, Throwable replacement) {
    if (Execution.wantsStackTraces()) {
      replacement.setStackTrace(original.getStackTrace());
    }
    return replacement;
  }
}
