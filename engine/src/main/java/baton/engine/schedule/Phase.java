package baton.engine.schedule;

import baton.engine.schedule.metrics.Counter;

/**
 * What a batch is waiting for. Each phase ends when a round's messages have arrived from all
 * workers. Every worker gets the same totals with them, and so moves to the same phase.
 *
 * <pre>
 * phase        the round brings                    the worker then               and moves to
 * ------------ ----------------------------------- ----------------------------- ----------------------
 * (none)                                           starts its piece's requests   ORDER
 * ORDER        counts, request IDs, first hops     numbers the batch, checks     as for HOP
 *                                                  the IDs, and goes on as below
 * HOP          continuations                       runs them, or                 HOP
 *                                                  runs them ahead, or           RUN_AHEAD
 *                                                  reports, if there are none    PLAN
 * RUN_AHEAD    claims, answers to parked frames    runs those ahead, or          LAST_CLAIMS
 *                                                  reports, if there are none    PLAN
 * LAST_CLAIMS  claims                              reports                       PLAN
 * PLAN         the plan                            undoes, and lends, or         HUDDLE
 *                                                  writes back, if none huddle   WRITE_BACK
 * HUDDLE       calls and loans                     runs them, and writes back    WRITE_BACK
 * WRITE_BACK   outcomes, strikes, changed objects  commits, or                   (ended)
 *                                                  checks assumed absences       VERDICT
 * VERDICT      who assumed wrongly                 commits, if nobody did, or    (ended)
 *                                                  undoes what followed them     REWRITE
 * REWRITE      what those huddles have left        commits                       (ended)
 * </pre>
 *
 * Only HOP repeats, and at most {@link Tuning#mostHops} times.
 */
enum Phase {
  ORDER(Counter.START_WAIT_NANOS),
  HOP(Counter.HOP_WAIT_NANOS),
  RUN_AHEAD(Counter.HOP_WAIT_NANOS),
  LAST_CLAIMS(Counter.HOP_WAIT_NANOS),
  PLAN(Counter.PLAN_WAIT_NANOS),
  HUDDLE(Counter.LEND_WAIT_NANOS),
  WRITE_BACK(Counter.HUDDLE_WAIT_NANOS),
  VERDICT(Counter.VERDICT_WAIT_NANOS),
  REWRITE(Counter.VERDICT_WAIT_NANOS),
  ENDED(Counter.COMMIT_NANOS);

  private final Counter waiting;

  Phase(Counter waiting) {
    this.waiting = waiting;
  }

  /** Where the time spent in this phase is counted. */
  Counter waiting() {
    return waiting;
  }
}
