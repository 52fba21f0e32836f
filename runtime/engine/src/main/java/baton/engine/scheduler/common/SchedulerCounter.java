package baton.engine.scheduler.common;

import java.util.Locale;

/**
 * What the async scheduler counts. Each names a path, so that a campaign can show that it was met.
 */
public enum SchedulerCounter {
  // Origins.
  SUBMISSIONS,
  /** Reads that shared the run of an identical one. */
  SHARED_READS,
  /** The positions that the whole cluster has given to requests, as far as this one has heard. */
  REQUESTS_ORDERED,
  /** Submissions whose outcome has reached their origin. */
  TRANSACTIONS,
  /** Travellers that have set out, and that have come back or have a result. */
  DEPARTURES,
  ARRIVALS,
  STANDING_BATCHES,
  /** Requests whose run as a continuation was the real one. */
  STANDS,
  TRAVELS_WITHOUT_POSITION,
  STRUCK_ON_THE_WAY,
  STRUCK_AT_DEADLINE,
  /** Runs among placeholders and stale copies, which only find keys. */
  TRIALS,
  /** Requests whose keys were predicted from their arguments, with no trial. */
  PREDICTED_REQUESTS,
  HINT_HITS,
  /** Keys that a scout did not name, since those of their class seldom help. */
  SKIPPED_GUESSES,
  /** Requests that went straight to the host that others like them were sent on to. */
  GATHERED_REQUESTS,
  JOINS,
  /** Retries that were answered with the stored reply. */
  DUPLICATE_REQUESTS,
  /** Answers that left while a batch at a lower position was not yet committed. */
  ANSWERS_OUT_OF_ORDER,
  // Owners.
  /** Runs of a transaction's steps up to its next hop or its end. Hosts count theirs too. */
  VISITS,
  CONTINUATIONS_SENT,
  CONTINUATION_BYTES_SENT,
  /** Continuations that came back to a frame which was parked here. */
  RETURNS_RECEIVED,
  /** Reads by a traveller that took nothing. */
  PEEKS,
  /** Those of a traveller that could no longer stand, and went on to find its keys. */
  GUESSED_PEEKS,
  STOPS_AT_LATER_STAMPS,
  LUGGAGE_LOANS,
  /** Parts of their luggage that travellers have sent ahead to their origins. */
  DEPOSITS,
  BUSY_ANSWERS,
  REROUTED_JOINS,
  /** Travellers that went to their hosts without coming back to their origins. */
  DIRECT_JOINS,
  WITHHELD_LUGGAGE,
  WIDE_JOURNEYS,
  GRANTS,
  /** Asks that were answered with another host, or with the object's size. */
  REFUSED_ASKS,
  /** Asks that waited for their objects to come from the disk. */
  COLD_ASKS,
  /** Busy objects that went to a much heavier one on a lower host. */
  PULLED_DOWN,
  READ_COPIES,
  RECALLS,
  COPY_RECALLS,
  /** Versions that arrived for the snapshot after the one under way. */
  VERSIONS_HELD_BACK,
  SNAPSHOT_CUTS,
  DELETIONS,
  // Hosts.
  HOST_BATCHES,
  /** Requests that have finished on a host. */
  HOSTED_REQUESTS,
  /** Those of them that have finished on a slow host. */
  HEAVY_REQUESTS,
  STRUCK_FOR_MISSING_OBJECT,
  STRUCK_FOR_LATER_STAMP,
  STRUCK_AS_BARRED,
  /** Requests that did not run, since they would have missed what those before them did. */
  STRUCK_IN_A_CONVOY,
  /** Requests that went on to a slow host. */
  STRUCK_AS_HEAVY,
  /** Writes to an object of which the host had only a copy. */
  COPY_UPGRADES,
  /** Values that a host showed to a long or wide request elsewhere. */
  REMOTE_READS,
  UNPACKED_LUGGAGE,
  KEPT_LUGGAGE,
  /** Requests that a host sent on to the host of a busy object. */
  REDIRECTED_REQUESTS,
  /** Times that a request could not fetch, since its host's memory was taken. */
  WAITS_FOR_ROOM,
  KEYS_READ_AHEAD,
  /** Runs that only found the keys that a busy object hands out next. */
  RUNS_AHEAD,
  /** Objects that were fetched for a continuation which waited, so that no run was struck. */
  CHASED_LINKS,
  /** Asks that waited for no turn, since a whole queue waited for each. */
  HURRIED_ASKS,
  /** Times that a batch stayed open for the answer to one. */
  BATCH_PAUSES,
  UNDIGESTED_WRITES,
  /** Times that a cohort kept its positions while it fetched. */
  COHORT_FETCHES,
  /** Runs on copies, which only found the keys of a cohort. */
  DRY_RUNS,
  GROUPS_HANDED_OVER,
  /** Recalls that had to wait for an older request. */
  PINNED_RECALLS,
  SAVES,
  OVERDUE_ATTEMPTS,
  /** Times that an overdue request kept its position while it fetched. */
  POSITIONS_KEPT,
  LEASES_ENDED,
  IMPOSED_ABORTS,
  /** Runs on a slow host whose objects did not fit its budget. */
  OVERSIZED_REQUESTS,
  // The sequencer.
  RESERVATIONS,
  /** Reservations that the other batches caught up with. */
  RESERVATIONS_OVERTAKEN;

  private final String metricName = name().toLowerCase(Locale.ROOT);

  public String metricName() {
    return metricName;
  }
}
