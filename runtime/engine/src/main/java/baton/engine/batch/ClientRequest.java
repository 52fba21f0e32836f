package baton.engine.batch;

/** A submission for which a client is waiting. The scheduler hands the same object back. */
public interface ClientRequest {
  Submission submission();

  /** Any number that tells its client from the others. */
  default long client() {
    return 0;
  }

  /** Whether an answer could still reach the client. */
  default boolean isAwaited() {
    return true;
  }

  /** It may be handed back if it would wait longer than this for the requests of other clients. */
  default long maxWaitMillis() {
    return Long.MAX_VALUE;
  }
}
