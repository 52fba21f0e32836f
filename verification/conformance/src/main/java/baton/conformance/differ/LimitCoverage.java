package baton.conformance.differ;

/** Chooses how thoroughly the comparison runs the requests that exceed a limit, which are slow. */
public enum LimitCoverage {
  /** Up to reduced limits, in every mode. */
  QUICK,

  /** Also up to the default limits, local and remote, which takes about a second for each. */
  FULL
}
