package baton.engine.run;

import java.util.Optional;

/**
 * Running a request threw something that cannot be its outcome, because a replay might not repeat
 * it: a lack of memory, or a bug in Baton. The scheduler's objects may be half changed, so the
 * generation must end. Nothing outside the scheduler is affected.
 */
public final class VisitFailure extends RuntimeException {
  private final String requestId;
  private final String workflow;
  private final String unstorableType;

  VisitFailure(String requestId, String workflow, Throwable cause) {
    super("request " + requestId + " of " + workflow + " failed", cause);
    this.requestId = requestId;
    this.workflow = workflow;
    unstorableType = null;
  }

  /** A batch that is not logged yet has left that entity unstorable, by any of its requests. */
  VisitFailure(ValueSlot unstorable, Throwable cause) {
    super("a write to " + unstorable + " failed", cause);
    requestId = null;
    workflow = null;
    unstorableType = unstorable.type.name();
  }

  /** The class of an entity that could not be encoded. No request is named then. */
  public Optional<String> unstorableType() {
    return Optional.ofNullable(unstorableType);
  }

  public String requestId() {
    return requestId;
  }

  public String workflow() {
    return workflow;
  }
}
