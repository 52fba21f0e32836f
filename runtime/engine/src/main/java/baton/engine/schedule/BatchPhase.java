package baton.engine.schedule;

import baton.engine.schedule.metrics.SchedulerCounter;

/**
 * The states of a batch on one worker. Each phase ends when a round's messages have arrived from
 * all workers. Every worker gets the same totals with them, and so moves to the same phase.
 *
 * <pre>
 * phase        the round brings                    the worker then               and moves to
 * ------------ ----------------------------------- ----------------------------- ----------------------
 * (none)                                           starts its sub-batch          ORDER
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
 * Only HOP repeats, and at most {@link Tuning#maxHops} times.
 */
enum BatchPhase {
  ORDER(SchedulerCounter.START_WAIT_NANOS),
  HOP(SchedulerCounter.HOP_WAIT_NANOS),
  RUN_AHEAD(SchedulerCounter.HOP_WAIT_NANOS),
  LAST_CLAIMS(SchedulerCounter.HOP_WAIT_NANOS),
  PLAN(SchedulerCounter.PLAN_WAIT_NANOS),
  HUDDLE(SchedulerCounter.LEND_WAIT_NANOS),
  WRITE_BACK(SchedulerCounter.HUDDLE_WAIT_NANOS),
  VERDICT(SchedulerCounter.VERDICT_WAIT_NANOS),
  REWRITE(SchedulerCounter.VERDICT_WAIT_NANOS),
  ENDED(SchedulerCounter.COMMIT_NANOS);

  private final SchedulerCounter waiting;

  BatchPhase(SchedulerCounter waiting) {
    this.waiting = waiting;
  }

  /** Where the time spent in this phase is counted. */
  SchedulerCounter waiting() {
    return waiting;
  }
}
