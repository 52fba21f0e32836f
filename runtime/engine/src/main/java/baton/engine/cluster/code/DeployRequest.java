package baton.engine.cluster.code;

import baton.steps.upgrade.AcceptedLosses;

/** An operator's request to change the application. */
public record DeployRequest(byte[] code, AcceptedLosses consent, Mode mode) {
  /** How far it goes. */
  public enum Mode {
    /**
     * Only says what would change. It waits for nothing and reads no state, so it is no verdict.
     */
    PREVIEW,
    /** Also says whether the deploy would be accepted. */
    DRY_RUN,
    SWITCH
  }

  /** A deploy that may lose nothing. */
  public DeployRequest(byte[] code) {
    this(code, AcceptedLosses.NONE, Mode.SWITCH);
  }
}
