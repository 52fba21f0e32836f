package baton.engine.waits;

import java.util.Locale;

/** The stages of a change of generation, in order, as its new leader sees them. */
public enum PauseStage {
  /**
   * From when the settled position last rose, or a peer fell silent, until a failure is suspected.
   */
  DETECTION,
  /** In its place for a planned change: the last snapshot of the old generation. */
  SNAPSHOT,
  /** Finding a majority, and waiting for the last batches of the surviving hosts. */
  DRAIN,
  /** Appending the claim. */
  CLAIM,
  /** Reading the control log. */
  READ,
  /** Placing the partitions, and appending the roster. */
  ROSTER,
  /** Until every member has its partitions at the snapshot, and the code. */
  RESTORE,
  REPLAY,
  FIRST_ANSWER,
  /** Until nothing is queued. Answers flow meanwhile. */
  BACKLOG;

  public String counter() {
    return "pause_millis,stage=" + label();
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
