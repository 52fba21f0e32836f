package baton.server.aborts;

import baton.steps.bytes.Tag;

/**
 * Selects the one group of aborts, by workflow and exception, whose requests an operator wants to
 * see. For the other groups only the counts are sent.
 */
public record AbortFilter(@Tag(1) String workflow, @Tag(2) String error) {
  public static final AbortFilter NONE = new AbortFilter("", "");

  public boolean includes(String otherWorkflow, String otherError) {
    return workflow.equals(otherWorkflow) && error.equals(otherError);
  }
}
