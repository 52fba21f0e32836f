package baton.abi.run;

/** A migration threw or passed a limit. That depends only on the stored form and the program. */
public final class MigrationFailed extends RuntimeException {
  MigrationFailed(String what, Throwable cause) {
    super(what, cause, false, false);
  }
}
