package baton.abi.run;

import baton.Entity;
import baton.abi.JdkNames;
import baton.abi.codec.OldObject;
import baton.abi.values.Context;

/** What compiled code calls, so that a migration of fields sees and changes only what it may. */
public final class Migrations {
  private Migrations() {}

  /**
   * One migration may use no field of an object that awaits its own, as it could by a cycle. A read
   * would find the field empty, and a write would be lost.
   */
  public static void beforeUse(Object object) {
    if (Context.current() instanceof Execution execution
        && execution.migrating != null
        && execution.unmigrated.contains(object)) {
      throw execution.meter.unsupported(
          "a use of a %s that is not migrated yet. Do that work in the migration of an object that holds both, or in a later deploy"
              .formatted(JdkNames.nameForPeople(object.getClass())));
    }
  }

  /** Whether the migration of an entity's own fields is running, which can reach no other. */
  public static boolean isMigratingAnEntity() {
    OldObject migrating = Execution.current().migrating;
    return migrating != null && migrating.object() instanceof Entity;
  }

  /** For what uses a run's hidden fields, which are empty during such a migration. */
  public static void refuseInside(String what) {
    Execution.current().refuseIfRemaking(what);
  }
}
