package baton.review.differential;

import baton.steps.calls.BadCall;
import baton.steps.calls.Catalogue;
import baton.steps.calls.Endpoint;

/**
 * A call as a client would send it, so any version may take it.
 *
 * @param key null for a static workflow
 */
record GeneratedCall(
    Endpoint workflow, String key, String argumentsJson, String requestId, long timeMillis) {
  /**
   * @throws BadCall if it fits none of those workflows
   */
  byte[] encodeFor(Catalogue catalogue) {
    return catalogue.encode(
        workflow.owner().getSimpleName(), key, workflow.method().getName(), argumentsJson);
  }

  @Override
  public String toString() {
    return "%s.%s %s"
        .formatted(workflow.owner().getSimpleName(), workflow.method().getName(), argumentsJson);
  }
}
