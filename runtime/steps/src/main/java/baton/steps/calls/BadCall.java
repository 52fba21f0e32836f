package baton.steps.calls;

/** A call that fits no workflow. It is refused before it reaches the log. */
public final class BadCall extends RuntimeException {
  private static final int MAX_QUOTED_CHARS = 80;

  private final boolean isUnknownWorkflow;
  private final String problem;
  private String path = "";

  private BadCall(boolean isUnknownWorkflow, String problem) {
    super(null, null, false, false);
    this.isUnknownWorkflow = isUnknownWorkflow;
    this.problem = problem;
  }

  public static BadCall malformed(String problem) {
    return new BadCall(false, problem);
  }

  public static BadCall unknown(String problem) {
    return new BadCall(true, problem);
  }

  /** Whether there is no such workflow, as opposed to arguments that do not fit one. */
  public boolean isUnknownWorkflow() {
    return isUnknownWorkflow;
  }

  @Override
  public String getMessage() {
    return path.isEmpty() ? problem : "args" + path + ": " + problem;
  }

  /** Notes a step on the way to the fault, innermost first. */
  BadCall under(String step) {
    path = step + path;
    return this;
  }

  /** A client's text, cut short so that a refusal is never large. */
  public static String quote(String text) {
    boolean isLong = text.length() > MAX_QUOTED_CHARS;
    return "'" + (isLong ? text.substring(0, MAX_QUOTED_CHARS) + "..." : text) + "'";
  }
}
