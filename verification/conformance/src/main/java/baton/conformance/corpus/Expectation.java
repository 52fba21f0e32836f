package baton.conformance.corpus;

/** What a request must do. In every case, all compiled runs must agree with each other exactly. */
public enum Expectation {
  /** It commits, as in the plain run. A case that aborted by mistake would test nothing. */
  COMMITS,

  /** It aborts, as in the plain run. */
  ABORTS,

  /** It does whatever the plain run does. */
  AGREES,

  /** It does what the plain run does, or else aborts with {@code baton.Unsupported}. */
  SHARES,

  /** It aborts with {@code baton.Unsupported}. Not even two plain runs would agree. */
  FORBIDDEN,

  /** It aborts with {@code baton.LimitExceeded}. A plain run might never end. */
  EXCEEDS,

  /** It commits what the plain run does, but with a result that Java leaves open. */
  OPEN;

  public boolean equalsThePlainRun() {
    return this == COMMITS || this == ABORTS || this == AGREES;
  }
}
