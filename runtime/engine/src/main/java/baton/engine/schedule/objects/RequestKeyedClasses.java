package baton.engine.schedule.objects;

import baton.abi.EntityType;
import baton.engine.run.StepExecutor;
import java.util.HashMap;
import java.util.Map;

/**
 * Remembers which workflows create an entity whose key is the request's ID, as a checkout does for
 * its order. Reconnaissance may see wrong values and end before that point, so the key is claimed
 * on its behalf anyway. Otherwise the huddle would have to assume that the key is absent, and
 * checking that costs the whole batch a round.
 */
public final class RequestKeyedClasses {
  private final Map<String, EntityType> typesByWorkflow = new HashMap<>();
  private boolean isCreatedInVisit;

  /** The executor's present visit is about to create that entity. */
  public void creating(EntityType type, String key, StepExecutor executor) {
    if (key.equals(executor.lastRequestId())) {
      isCreatedInVisit = true;
      typesByWorkflow.put(executor.lastWorkflow(), type);
    }
  }

  /**
   * Returns the class of the entity that the last visit might have created but did not, or null.
   */
  public EntityType endVisit(StepExecutor executor, boolean hasEnded) {
    boolean isMissing = hasEnded && !isCreatedInVisit;
    isCreatedInVisit = false;
    return isMissing ? typesByWorkflow.get(executor.lastWorkflow()) : null;
  }
}
