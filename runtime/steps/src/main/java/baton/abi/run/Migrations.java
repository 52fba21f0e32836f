package baton.abi.run;

import baton.abi.JdkNames;
import baton.abi.values.Context;

/** What compiled code calls, so that a migration of fields sees and changes only what it may. */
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

  /** For what uses a run's hidden fields, which are empty during such a migration. */
  public static void refuseInside(String what) {
    Execution.current().refuseIfRemaking(what);
  }

  static void refuseIfUnmigrated(Execution execution, Object object) {
    if (execution.unmigrated.contains(object)) {
      throw execution.meter.unsupported(
          "a use of a %s that is not migrated yet. Do that work in the migration of an object that holds both, or in a later deploy"
              .formatted(JdkNames.nameForPeople(object.getClass())));
    }
  }
}
