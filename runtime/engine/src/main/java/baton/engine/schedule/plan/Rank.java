package baton.engine.schedule.plan;

/** The classes of request in a batch, in the order in which they are placed. */
public enum Rank {
  /** It was rehearsed while its objects were reserved, so its result is known to be right. */
  OVERDUE,
  /** It was rehearsed, and brings a result that may still be right. */
  REHEARSED,
  /**
   * It only reads. Coming before nearly every writer, it needs no place in a busy object's huddle.
   */
  READ,
  /** It was struck from an earlier batch. */
  DEFERRED,
  FRESH
}
