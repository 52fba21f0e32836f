package baton.server.aborts;

/**
 * Selects the one group of aborts, by workflow and exception, whose requests an operator wants to
 * see. For the other groups only the counts are sent.
 */
public record AbortFilter(String workflow, String error) {
  public static final AbortFilter NONE = new AbortFilter("", "");

  public boolean includes(String otherWorkflow, String otherError) {
    return workflow.equals(otherWorkflow) && error.equals(otherError);
  }
}
