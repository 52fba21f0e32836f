package baton.engine.schedule;

/** What one worker's scheduler counts. */
public enum Counter {
  BATCHES,
  ROUNDS,
  /** Transactions whose outcome this worker recorded. */
  TRANSACTIONS,
  VISITS,
  /** Calls of entity methods and constructors, repeats included. */
  CALLS,
  /** Visits that ran again after a rewind, and transactions that started again in a huddle. */
  REEXECUTIONS,
  CONTINUATIONS_SENT,
  CONTINUATION_BYTES_SENT,
  /** Answers that came back to a frame parked here. */
  RETURNS_RECEIVED,
  /** Visits that ran without waiting for a round. */
  SPRINT_VISITS,
  PACKETS_SENT,
  PACKET_BYTES_SENT,
  RETRACTIONS,
  REVIVED_ABORTS,
  REWOUND_PARKED_FRAMES,
  /** Hot objects that were put right where they were, without a huddle. */
  LATE_REPAIRS,
  /** Times that the batch stopped guessing and formed huddles. */
  HUDDLES,
  SECOND_HUDDLES,
  /** Prefixes that used up their huddles. */
  HUDDLE_CAPS,
  /** Calls that left a huddle, because the guess had not found their object. */
  MISSES,
  /** Objects claimed for a transaction that the guess had not taken there. */
  SCOUTS,
  /** Guesses that stopped at the round after which earlier ones found nothing new. */
  SHORT_GUESSES,
  /** Those that stopped even sooner, and sent scouts to the objects in hand. */
  SHORTCUTS,
  LOANS,
  /** Objects lent for one transaction alone that had to become ordinary loans. */
  RECALLS,
  /** Huddles so large that a second thread was offered their decoding and encoding. */
  ASSISTED_HUDDLES,
  /** Copies lent of objects that the guess only read. */
  COPIES,
  /** Constant entities that were sent to every worker, to keep. */
  REPLICAS,
  /** Prefixes that started again because a copied object was written after all. */
  SPOILED_PREFIXES,
  /** Rounds in which the outcomes were sent. Any beyond one for each prefix came too soon. */
  OFFERS,
  OVERFULL_PREFIXES,
  DUPLICATE_REQUESTS,
  /** The work of the busiest worker, added up round by round. */
  CRITICAL_PATH_WORK
}
