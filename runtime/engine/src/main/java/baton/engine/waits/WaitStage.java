package baton.engine.waits;

/** The parts of a request's wait. Each is timed on one machine, so no clocks are compared. */
public enum WaitStage {
  /** A whole post, from the admission queue to the last of its answers. */
  POST,
  /** In the admission queue. */
  QUEUE,
  /** From there until its origin has the result. This spans its travel and the next three. */
  RESULT,
  /** At a host, until it is sealed for the last time. This spans strikes and fetches. */
  HOST,
  /** Until that batch has its positions. */
  POSITIONS,
  /** Until that batch has run, and is encoded. */
  RUN,
  /** From the result to the answer. The next two overlap it. */
  COMMIT,
  /** Until input that is not in a manifest is in the log. This counts batches, and not requests. */
  APPEND,
  /** At the leader, until the batch's manifest is committed. */
  MANIFEST
}
