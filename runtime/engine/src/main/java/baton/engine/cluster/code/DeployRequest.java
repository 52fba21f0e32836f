package baton.engine.cluster.code;

import baton.review.upgrade.AcceptedLosses;
import java.util.Optional;

/**
 * An operator's request to change the application.
 *
 * @param replacedHash of the only code that it may replace, if its sender has named any
 */
public record DeployRequest(
    byte[] code, AcceptedLosses consent, Mode mode, Optional<String> replacedHash) {
  /** How far it goes. */
  public enum Mode {
    /** Only says what would change. It reads no state, so it is no verdict. */
    PREVIEW,
    /** Also says whether the deploy would be accepted. */
    DRY_RUN,
    SWITCH
  }

  /** A deploy over whichever code runs. */
  public DeployRequest(byte[] code, AcceptedLosses consent, Mode mode) {
    this(code, consent, mode, Optional.empty());
  }

  /** A deploy that may lose nothing. */
  public DeployRequest(byte[] code) {
    this(code, AcceptedLosses.NONE, Mode.SWITCH);
  }
}
