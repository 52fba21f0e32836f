package baton.server.aborts;

/** The one group whose requests are wanted. Of the others, only the counts are. */
public record Selection(String workflow, String error) {
  public static final Selection NONE = new Selection("", "");

  public boolean includes(String otherWorkflow, String otherError) {
    return workflow.equals(otherWorkflow) && error.equals(otherError);
  }
}
