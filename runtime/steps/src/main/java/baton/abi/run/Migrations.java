package baton.abi.run;

import baton.abi.JdkNames;
import baton.abi.values.Context;

/** The read barrier of the classes that have a migration. */
public final class Migrations {
  private Migrations() {}

  /**
   * One migration may not look into an object that awaits its own, as it could by a cycle. The
   * fields there are empty, or have their old meaning.
   */
  public static void beforeReading(Object object) {
    if (Context.current() instanceof Execution execution && execution.migrating != null) {
      refuseIfUnmigrated(execution, object);
    }
  }

  static void refuseIfUnmigrated(Execution execution, Object object) {
    if (execution.unmigrated.contains(object)) {
      throw execution.meter.unsupported(
          "a use of a %s that is not migrated yet. Do that work in the migration of an object that holds both, or in a later deploy"
              .formatted(JdkNames.nameForPeople(object.getClass())));
    }
  }
}
