package baton.engine.schedule;

import baton.engine.batch.ClientRequest;
import baton.engine.batch.OutcomeDigest;
import baton.engine.batch.Submission;
import baton.engine.schedule.plan.Strike;
import baton.engine.schedule.rehearsal.RehearsalResult;
import baton.steps.bytes.ByteWriter;

/**
 * One try at running a request. A request that is struck (taken out of its batch, with no effect)
 * gets a new attempt in a later batch, which carries what the earlier ones found out: the keys that
 * it needs, or the result of a rehearsal.
 *
 * @param footprint the keys to claim before it runs
 * @param rehearsed the result of its rehearsal, or null
 * @param history null for a fresh request
 */
record Attempt(
    ClientRequest request, byte[] footprint, RehearsalResult rehearsed, History history) {
  /**
   * What has happened to the request so far.
   *
   * @param strikes how often it was struck, leaving out lack of room and duplicate IDs. Enough of
   *     these make it overdue
   * @param readsTime whether it called {@code Request.time()} in a rehearsal
   * @param overtakenBy how many transactions were placed while it was last rehearsed
   */
  record History(
      int attempts,
      int strikes,
      int misses,
      boolean readsTime,
      long overtakenBy,
      long firstStruckNanos) {}

  static Attempt first(ClientRequest request) {
    return new Attempt(request, Footprint.EMPTY, null, null);
  }

  boolean isFresh() {
    return history == null;
  }

  Submission.Call call() {
    return (Submission.Call) request.submission();
  }

  /** Null unless it is to abort, without running, because its objects do not fit. */
  byte[] imposedError() {
    return rehearsed != null && rehearsed.isOversized()
        ? OutcomeDigest.bodyOf(rehearsed.outcome())
        : null;
  }

  /**
   * The next try, after this one was struck. {@code found} is what that try learnt, if anything.
   */
  Attempt after(Strike strike, byte[] found, long nanos) {
    History old = isFresh() ? new History(0, 0, 0, false, 0, nanos) : history;
    // Neither of these says that the request itself is hard to place.
    boolean isBlameless = strike == Strike.NO_ROOM || strike == Strike.DUPLICATE;
    History next =
        new History(
            old.attempts + 1,
            old.strikes + (isBlameless ? 0 : 1),
            old.misses + (strike == Strike.MISS ? 1 : 0),
            old.readsTime,
            old.overtakenBy,
            old.firstStruckNanos);
    return switch (strike) {
      case MISS -> new Attempt(request, found, null, next);
      case WRONG_ASSUMPTION -> new Attempt(request, Footprint.join(footprint, found), null, next);
      case OVER_BUDGET -> new Attempt(request, Footprint.EMPTY, null, next);
      case DUPLICATE, NO_ROOM, BLOCKED, TIE, COLLATERAL ->
          new Attempt(request, footprint, rehearsed, next);
    };
  }

  Attempt withKeysOf(RehearsalResult result) {
    ByteWriter keys = new ByteWriter();
    result
        .accesses()
        .forEach(
            access ->
                Footprint.add(keys, access.type().number(), access.key(), access.after() != null));
    return new Attempt(request, keys.toByteArray(), null, with(result).history);
  }

  Attempt with(RehearsalResult result) {
    boolean readsTime =
        history.readsTime || (result != null && result.timeMillis() != RehearsalResult.ANY_TIME);
    return new Attempt(
        request,
        Footprint.EMPTY,
        result,
        new History(
            history.attempts,
            history.strikes,
            history.misses,
            readsTime,
            history.overtakenBy,
            history.firstStruckNanos));
  }

  Attempt overtakenBy(long count) {
    return new Attempt(
        request,
        footprint,
        rehearsed,
        new History(
            history.attempts,
            history.strikes,
            history.misses,
            history.readsTime,
            count,
            history.firstStruckNanos));
  }
}
