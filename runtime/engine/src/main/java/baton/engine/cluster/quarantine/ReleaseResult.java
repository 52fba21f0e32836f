package baton.engine.cluster.quarantine;

/** What came of asking to take a request ID out of quarantine. */
public enum ReleaseResult {
  RELEASED,
  NOT_QUARANTINED,
  /** The worker was not serving, or its generation ended. It is safe to ask again. */
  IN_DOUBT
}
