package baton.engine.schedule.objects;

/**
 * A visit ended in something that cannot be a request's outcome, such as a lack of memory or a bug
 * of Baton's. The scheduler's objects may be half changed, but nothing outside it is.
 */
public final class VisitFailure extends RuntimeException {
  private final String requestId;
  private final String workflow;

  VisitFailure(String requestId, String workflow, Throwable cause) {
    super("request " + requestId + " of " + workflow + " failed", cause);
    this.requestId = requestId;
    this.workflow = workflow;
  }

  public String requestId() {
    return requestId;
  }

  public String workflow() {
    return workflow;
  }
}
