package baton.engine.schedule.plan;

/** Why a request is in a batch. Requests are ordered by this first. */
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
