package baton.engine.cluster.code;

import baton.steps.upgrade.AcceptedLosses;

/**
 * An operator's request to change the application.
 *
 * @param isDryRun whether only to say what would happen
 */
public record DeployRequest(byte[] code, AcceptedLosses consent, boolean isDryRun) {
  /** A deploy that may lose nothing. */
  public DeployRequest(byte[] code) {
    this(code, AcceptedLosses.NONE, false);
  }
}
