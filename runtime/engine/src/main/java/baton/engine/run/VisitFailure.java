package baton.engine.run;

/**
 * Running a request threw something that cannot be its outcome, because a replay might not repeat
 * it: a lack of memory, or a bug in Baton. The scheduler's objects may be half changed, so the
 * generation must end. Nothing outside the scheduler is affected.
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
