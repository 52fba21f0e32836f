package baton.abi.codec;

/** Ends the ordinary reading of a stored form at the first object that awaits its migration. */
public final class MigrationDue extends RuntimeException {
  MigrationDue() {
    super(null, null, false, false);
  }
}
