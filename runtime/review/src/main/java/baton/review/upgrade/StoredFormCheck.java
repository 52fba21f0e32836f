package baton.review.upgrade;

import baton.abi.codec.SupersededForm;
import baton.abi.jar.Jars;
import baton.abi.run.CompiledProgram;
import baton.abi.run.Sandbox;
import baton.steps.Limits;
import baton.steps.program.Program;
import java.util.Optional;

/**
 * Finds the stored forms that work under one program, and not under the one that is to replace it.
 * It throws if only the next one cannot decode the state. For one thread.
 */
public final class StoredFormCheck implements Program.StateCheck {
  private final Sandbox was;
  private final Sandbox now;
  private final int valueBytes;
  private final KeyCheck keys;
  private final EndedCaches caches;
  private final IdentityChanges identities;
  private final MigratedCopies copies;
  private final LargeInitialValues large;

  /** The next program is the one that a review gave, and the limits are the cluster's. */
  public StoredFormCheck(Program present, Program next, Limits limits) {
    valueBytes = limits.valueBytes();
    was = ((CompiledProgram) present).newSandbox();
    now = ((CompiledProgram) next).newSandbox();
    SearchPlan plan = SearchPlan.fromBytes(next.resource(SearchPlan.RESOURCE));
    keys = new KeyCheck(was, now, plan);
    copies =
        new MigratedCopies(
            was, now, plan.migratedCopies(), new KotlinClasses(next.resource(Jars.INPUT)));
    caches = new EndedCaches(was.codecs(), now.codecs());
    identities = new IdentityChanges(was.codecs(), now.codecs());
    large = LargeInitialValues.fromBytes(next.resource(LargeInitialValues.RESOURCE));
  }

  @Override
  public Optional<String> obstacleIn(String typeName, String key, byte[] state) {
    try {
      return firstObstacleIn(typeName, key, state);
    } catch (SupersededForm _) {
      return Optional.empty();
    }
  }

  private Optional<String> firstObstacleIn(String typeName, String key, byte[] state) {
    return large
        .obstacleIn(was, valueBytes, typeName, key, state)
        .or(() -> new MigrationTrial(was, now, valueBytes).obstacleIn(typeName, key, state))
        .or(() -> keys.obstacleIn(typeName, key, state))
        .or(() -> caches.obstacleIn(was, now, typeName, key, state))
        .or(() -> identities.obstacleIn(now, typeName, key, state))
        .or(() -> copies.obstacleIn(typeName, key, state));
  }
}
