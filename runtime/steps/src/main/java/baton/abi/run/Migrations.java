package baton.abi.run;

import baton.abi.codec.CompiledMigration;

/** What a {@link CompiledMigration} calls, about the object that it is remaking. */
public final class Migrations {
  private Migrations() {}

  public static boolean isPreset(String field) {
    return Execution.current().migrating.isPreset(field);
  }

  public static void beginBody() {
    Execution.current().migrating.beginBody();
  }
}
