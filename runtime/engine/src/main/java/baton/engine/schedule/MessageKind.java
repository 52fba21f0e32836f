package baton.engine.schedule;

import baton.steps.bytes.ByteReader;

/** The messages of a batch. Each is written and read by the class that it is addressed to. */
enum MessageKind {
  /**
   * For the {@link RequestDeduplicator}: a request ID to check, a look-up of one, or an entity to
   * inspect.
   */
  QUESTION,
  /** For the {@link RequestDeduplicator}: what to record under an ID. */
  OUTCOME,
  /** For {@link Reconnaissance}: a continuation. */
  HOP,
  /** For the {@link Lender}: a transaction will need an object that it has not visited. */
  CLAIM,
  /** For the {@link Lender}: a host has given up its cached copy. */
  RELEASE,
  /** For a {@link Huddle}: a transaction to run. */
  CALL,
  /** For {@link Loans}: an object. */
  LOAN,
  /** For {@link LoanCache}: one of them is stale. */
  REVOCATION,
  /** For {@link WriteBacks}: an object's new value. */
  WRITE_BACK,
  /** For {@link WriteBacks}: a huddle took a key to be absent. */
  ASSUMPTION,
  /** For a {@link SubBatch}: the outcome of one of its transactions. */
  RESULT,
  /** For a {@link SubBatch}: the reply to a retry, a look-up or an inspection. */
  ANSWER,
  /** For a {@link SubBatch}: a huddle has struck one of its transactions. */
  STRIKE;

  private static final MessageKind[] ALL = values();

  static MessageKind readFrom(ByteReader in) {
    return ALL[in.readBelow(ALL.length)];
  }
}
