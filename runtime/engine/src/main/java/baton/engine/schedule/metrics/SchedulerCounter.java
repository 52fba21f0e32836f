package baton.engine.schedule.metrics;

/** What one worker's scheduler counts. */
public enum SchedulerCounter {
  BATCHES,
  ROUNDS,
  /** Transactions whose outcome this worker recorded. */
  TRANSACTIONS,
  /** Runs of a transaction's steps on this worker, up to its next hop or its end. */
  VISITS,
  /** Calls of entity methods and constructors, repeats included. */
  ENTITY_CALLS,
  CONTINUATIONS_SENT,
  CONTINUATION_BYTES_SENT,
  /** Answers that came back to a frame parked here. */
  RETURNS_RECEIVED,
  PACKETS_SENT,
  PACKET_BYTES_SENT,
  /** Retries that were answered with the stored reply. */
  DUPLICATE_REQUESTS,
  /** Retries and look-ups that waited behind a request which was then struck itself. */
  DUPLICATES_OF_DEFERRED_IDS,
  /** Transactions that conflicted with nobody, so that their run as continuations was final. */
  UNCONTENDED_TRANSACTIONS,
  /** Runs of a whole transaction in a huddle on this worker. */
  HUDDLE_RUNS,
  /** Runs that went on with stand-ins for objects that were elsewhere. */
  RUN_AHEADS,
  /** Objects sent to a host that may change them. */
  LOANS,
  /** Objects sent to a host that may only read them. */
  COPIES,
  /** Objects that a huddle found among those kept from earlier batches. */
  LOAN_CACHE_HITS,
  /** Cached copies that their owner declared stale. */
  LOAN_CACHE_REVOCATIONS,
  /** Keys that a huddle created without having asked whether they exist. */
  ASSUMED_ABSENCES,
  /** Rehearsals that were begun. */
  REHEARSALS,
  /** Those that gave a result. */
  REHEARSALS_ENDED,
  /** Rehearsed results that were still right at the request's position. */
  REHEARSED_RESULTS_USED,
  /** Requests that were rehearsed with their objects reserved. */
  OVERDUE_REQUESTS,
  OVERDUE_FETCHES,
  /** Requests whose objects do not fit in the memory that one worker has for them. */
  OVERSIZED_REQUESTS,
  /** Rounds of a replay that were spent on keys which the log did not name. */
  REPLAY_MISSES,
  /** Times that a replay wrote back and let go of its objects, to stay within its budget. */
  REPLAY_SLICES,
  /** Replays that held more than their budget between two calls. The simulators allow none. */
  REPLAYS_OVER_BUDGET,
  STRUCK_AS_DUPLICATE,
  STRUCK_FOR_NO_ROOM,
  STRUCK_AS_BLOCKED,
  STRUCK_AS_OVER_BUDGET,
  STRUCK_AS_TIE,
  STRUCK_FOR_MISS,
  STRUCK_FOR_WRONG_ASSUMPTION,
  STRUCK_AS_COLLATERAL,
  // The time that this worker spent on each step of its batches.
  START_NANOS,
  HOP_NANOS,
  REPORT_NANOS,
  PLAN_NANOS,
  LEND_NANOS,
  HUDDLE_NANOS,
  COMMIT_NANOS,
  // The time that it then waited for the network and for the slowest worker.
  START_WAIT_NANOS,
  HOP_WAIT_NANOS,
  PLAN_WAIT_NANOS,
  LEND_WAIT_NANOS,
  HUDDLE_WAIT_NANOS,
  VERDICT_WAIT_NANOS
}
