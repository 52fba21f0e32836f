package baton.engine.schedule;

import baton.engine.batch.Batch;
import baton.engine.batch.ClientRequest;
import baton.engine.batch.LargeCalls;
import baton.engine.batch.Submission;
import baton.engine.schedule.metrics.SchedulerCounter;
import baton.engine.schedule.metrics.SchedulerCounters;
import baton.engine.schedule.plan.Rank;
import baton.engine.schedule.plan.Strike;
import baton.engine.schedule.rehearsal.RehearsalResult;
import baton.engine.schedule.rehearsal.RehearsalRunner;
import baton.engine.settings.Tuning;
import baton.steps.calls.InternalCall;
import baton.steps.program.Program;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * This worker's requests that were struck and have no answer yet. It decides what each tries next,
 * and every request ends, because each step is more likely to succeed than the last:
 *
 * <ol>
 *   <li><b>Deferred:</b> it goes early into the next batch, and claims the keys that it has found.
 *   <li><b>Rehearsed:</b> after too many misses, or too much work, it runs outside the batches
 *       first.
 *   <li><b>Overdue:</b> it is rehearsed with its objects reserved, and then goes first in a batch.
 * </ol>
 *
 * <p>A request may read its position, as for the ID of an effect or a wake. So overdue requests are
 * rehearsed at positions that lie ahead, and the batches skip to those once the results are ready.
 *
 * <p>The number of requests that a worker admits bounds all the queues.
 */
final class RetryQueue {
  private static final int MAX_OVERDUE_AT_ONCE = 256;

  /** Few turns with the reservations last for more batches than this. */
  private static final int USUAL_BATCHES_IN_A_TURN = 8;

  /** A plain rehearsal may have queued for long, which says nothing of its own length. */
  private static final long MAX_PLAIN_OVERTAKEN_BY = 1 << 20;

  private final Tuning tuning;
  private final Program program;
  private final SchedulerCounters counters;
  private final RehearsalRunner plainLane;
  private final RehearsalRunner reservingLane;

  private final ArrayDeque<Attempt> deferred = new ArrayDeque<>();
  private final ArrayDeque<Attempt> rehearsed = new ArrayDeque<>();
  private final ArrayDeque<Attempt> overdue = new ArrayDeque<>();

  /** Requests that would write a reserved object. They wait until the reservations are released. */
  private final List<Attempt> blocked = new ArrayList<>();

  private final List<ClientRequest> oversized = new ArrayList<>();

  /**
   * Overdue requests with their results. Null unless this worker is ready to release its
   * reservations.
   */
  private List<Attempt> guaranteed;

  // The last turn with the reservations.
  private long turnPosition;
  private long assumedPosition;

  /** The transactions of all batches so far. Unlike positions, this has no gaps. */
  private long placedCount;

  private int lastBatchSize;
  private long rehearsedBytes;
  private int batchesWaited;
  private long largestBudgetMegabytes;

  RetryQueue(
      Tuning tuning,
      Program program,
      SchedulerCounters counters,
      RehearsalRunner plainLane,
      RehearsalRunner reservingLane) {
    this.tuning = tuning;
    this.program = program;
    this.counters = counters;
    this.plainLane = plainLane;
    this.reservingLane = reservingLane;
  }

  /** Whether any request here would make progress in a new batch. */
  boolean needsBatch(boolean areReservationsFree) {
    return !deferred.isEmpty()
        || !rehearsed.isEmpty()
        || !oversized.isEmpty()
        || guaranteed != null
        || (areReservationsFree && !overdue.isEmpty());
  }

  /**
   * Puts together this worker's requests for the next batch. Fresh requests always get a quarter of
   * the sub-batch, so that hard ones cannot keep them out.
   */
  SubBatch nextSubBatch(long position, int maxCount, IntFunction<List<ClientRequest>> takeFresh) {
    List<Attempt> attempts = new ArrayList<>();
    int[] counts = new int[Rank.values().length];
    boolean skips =
        guaranteed != null
            && position < assumedPosition
            && guaranteed.stream()
                .anyMatch(it -> it.rehearsed().position() != RehearsalResult.ANY_POSITION);
    boolean releases = guaranteed != null && !skips;
    if (releases) {
      // If the batches have passed the position that one assumed, its next try aims further ahead.
      guaranteed.forEach(
          it ->
              attempts.add(
                  position > assumedPosition ? it.overtakenBy(position - turnPosition) : it));
      counts[Rank.OVERDUE.ordinal()] = guaranteed.size();
      guaranteed = null;
    }
    int rehearsedCount = 0;
    long maxBytes = Math.min(tuning.rehearsedSubBatchBytes(), tuning.budgetBytes() / 8);
    for (long bytes = 0;
        !rehearsed.isEmpty() && rehearsedCount <= maxCount / 2 && bytes <= maxBytes;
        rehearsedCount++) {
      attempts.add(rehearsed.remove());
      long size = attempts.getLast().rehearsed().sizeBytes();
      bytes += size + attempts.getLast().call().call().length;
      rehearsedBytes -= size;
    }
    plainLane.setPaused(rehearsedBytes > tuning.budgetBytes());
    counts[Rank.REHEARSED.ordinal()] = rehearsedCount;
    int deferredCount =
        takeDeferred(Math.max(1, maxCount - maxCount / 4 - rehearsedCount), attempts);
    int firstRead = attempts.size() - deferredCount;
    List<Attempt> reads = takeReads(attempts.subList(firstRead, attempts.size()));
    counts[Rank.DEFERRED.ordinal()] = deferredCount - reads.size();
    List<ClientRequest> fresh =
        takeFresh.apply(Math.max(1, maxCount - rehearsedCount - deferredCount));
    int requestCount = attempts.size() + reads.size() + fresh.size();
    counts[Rank.FRESH.ordinal()] = sortFresh(fresh, reads, attempts);
    counts[Rank.READ.ordinal()] = reads.size();
    attempts.addAll(firstRead, reads);
    batchesWaited = overdue.isEmpty() ? 0 : batchesWaited + 1;
    boolean needsClockHeld =
        overdue.stream().limit(MAX_OVERDUE_AT_ONCE).anyMatch(it -> it.history().readsTime());
    return new SubBatch(
        attempts,
        requestCount,
        new SubBatchHeader(
            counts,
            batchesWaited,
            needsClockHeld,
            releases,
            skips ? assumedPosition : 0,
            budgetMegabytes()));
  }

  /** A batch has got its order. */
  void ordered(List<SubBatchHeader> headers, int transactionCount) {
    lastBatchSize = Math.max(1, transactionCount);
    placedCount += lastBatchSize;
    largestBudgetMegabytes =
        headers.stream().mapToLong(SubBatchHeader::budgetMegabytes).max().orElse(0);
  }

  private long budgetMegabytes() {
    return tuning.budgetBytes() >> 20;
  }

  private static List<Attempt> takeReads(List<Attempt> attempts) {
    Predicate<Attempt> isRead = attempt -> attempt.request().submission().isRead();
    List<Attempt> reads = new ArrayList<>(attempts.stream().filter(isRead).toList());
    attempts.removeIf(isRead);
    return reads;
  }

  /**
   * Adds one attempt for each distinct read, and one for each other request. Returns the number of
   * the latter.
   */
  private static int sortFresh(
      List<ClientRequest> fresh, List<Attempt> reads, List<Attempt> others) {
    int before = others.size();
    Map<Object, SharedRead> distinct = new LinkedHashMap<>();
    for (ClientRequest request : fresh) {
      if (request.submission().isRead()) {
        distinct.computeIfAbsent(SharedRead.keyOf(request), _ -> new SharedRead()).add(request);
      } else {
        others.add(Attempt.first(request));
      }
    }
    distinct.values().forEach(shared -> reads.add(Attempt.first(shared)));
    return others.size() - before;
  }

  /**
   * Takes the struck attempts of a sub-batch, in its order. Returns the fresh ones that found no
   * room.
   */
  List<ClientRequest> takeBack(List<SubBatch.Struck> struck, Batch batch, long nanos) {
    List<ClientRequest> returned = new ArrayList<>();
    List<Attempt> unreached = new ArrayList<>();
    for (SubBatch.Struck each : struck) {
      Attempt attempt = each.attempt();
      counters.increment(each.strike().counter());
      if (attempt.request().submission() instanceof Submission.Call call) {
        counters.noteDeferral(program.workflowOf(call.call()));
      }
      if (each.strike() != Strike.NO_ROOM) {
        retry(
            attempt.after(each.strike(), each.found(), nanos),
            each.strike(),
            attempt.rehearsed() != null,
            batch);
      } else if (attempt.isFresh()) {
        // It waits its turn with its client's other requests.
        SharedRead.forEachIn(attempt.request(), returned::add);
      } else {
        unreached.add(attempt.after(Strike.NO_ROOM, Footprint.EMPTY, nanos));
      }
    }
    unreached.reversed().forEach(attempt -> queueOf(attempt).addFirst(attempt));
    return returned;
  }

  List<ClientRequest> takeOversized() {
    List<ClientRequest> taken = List.copyOf(oversized);
    oversized.clear();
    return taken;
  }

  /** This worker may now reserve objects, until one of its sub-batches releases them. */
  void rehearseOverdue(Batch batch) {
    List<Attempt> attempts = new ArrayList<>();
    while (!overdue.isEmpty() && attempts.size() < MAX_OVERDUE_AT_ONCE) {
      attempts.add(overdue.remove());
    }
    batchesWaited = 0;
    turnPosition = batch.firstPosition();
    long expectedCount =
        attempts.getFirst().history().overtakenBy()
            + (long) USUAL_BATCHES_IN_A_TURN * lastBatchSize;
    assumedPosition = turnPosition + 2 * expectedCount;
    // With others waiting, a request may rest on unreserved objects once. A strike ends that.
    boolean isFirstSure =
        attempts.size() == 1
            || attempts.getFirst().history().strikes() != tuning.strikesBeforeOverdue();
    reservingLane.rehearse(
        attempts.stream().map(Attempt::call).toList(),
        batch.movedTo(assumedPosition, batch.timeMillis(), batch.idRules()),
        isFirstSure,
        all -> {
          List<RehearsalResult> results = withoutLaterAborts(all);
          guaranteed = new ArrayList<>();
          if (!isFirstSure && !results.isEmpty() && results.getFirst().isOversized()) {
            overdue.add(attempts.getFirst().after(Strike.OVER_BUDGET, Footprint.EMPTY, 0));
          } else if (!isRefused(attempts.getFirst(), results)) {
            results.forEach(result -> guaranteed.add(attempts.get(guaranteed.size()).with(result)));
            counters.add(SchedulerCounter.OVERDUE_REQUESTS, results.size());
            counters.add(
                SchedulerCounter.OVERSIZED_REQUESTS, results.getFirst().isOversized() ? 1 : 0);
          }
          attempts
              .subList(Math.max(1, results.size()), attempts.size())
              .reversed()
              .forEach(overdue::addFirst);
        });
  }

  /**
   * The objects behind an imposed abort are not checked in its batch. So only the first call may
   * have one, since it alone has seen no writes of others that may yet be struck. It is then the
   * only result, since it may yet be set aside.
   */
  private static List<RehearsalResult> withoutLaterAborts(List<RehearsalResult> results) {
    int count = Math.min(1, results.size());
    while (count < results.size()
        && !results.getFirst().isOversized()
        && !results.get(count).isOversized()) {
      count++;
    }
    return results.subList(0, count);
  }

  void reservationsReleased() {
    for (Attempt attempt : blocked) {
      rehearsedBytes -= bytesOf(attempt);
      queueOf(attempt).add(attempt);
    }
    blocked.clear();
  }

  /** Returns how many it has added to the list. */
  private int takeDeferred(int maxCount, List<Attempt> attempts) {
    LargeCalls largeCalls = new LargeCalls();
    List<Attempt> passedOver = new ArrayList<>();
    int count = 0;
    while (count < maxCount && !deferred.isEmpty()) {
      Attempt next = deferred.remove();
      int callBytes =
          next.request().submission() instanceof Submission.Call call ? call.call().length : 0;
      if (largeCalls.admit(callBytes)) {
        attempts.add(next);
        count++;
      } else {
        passedOver.add(next);
      }
    }
    passedOver.reversed().forEach(deferred::addFirst);
    return count;
  }

  private void retry(Attempt next, Strike strike, boolean wasRehearsed, Batch batch) {
    boolean isTooLong = strike == Strike.OVER_BUDGET;
    if (next.history().strikes() >= tuning.strikesBeforeOverdue() && strike != Strike.DUPLICATE
        || (isTooLong && wasRehearsed)) {
      overdue.add(next.with(null));
    } else if (isTooLong || (strike == Strike.MISS && hasMissedEnough(next))) {
      rehearse(next, batch, isTooLong);
    } else if (strike == Strike.BLOCKED) {
      rehearsedBytes += bytesOf(next);
      blocked.add(next);
    } else {
      queueOf(next).add(next);
    }
  }

  /**
   * Whether it is time to rehearse. A request that follows a chain of references finds only a link
   * or two in each attempt, so it is rehearsed sooner than one whose keys may just have changed.
   */
  private boolean hasMissedEnough(Attempt attempt) {
    return attempt.history().misses()
        == tuning.missesBeforeRehearsal() + (Footprint.isChain(attempt.footprint()) ? 0 : 1);
  }

  /**
   * Starts a rehearsal. Only a long request keeps the result. A short one keeps just the keys,
   * since running it again costs less than sending its objects.
   */
  private void rehearse(Attempt attempt, Batch batch, boolean needsResult) {
    counters.increment(SchedulerCounter.REHEARSALS);
    long placedBefore = placedCount;
    plainLane.rehearse(
        List.of(attempt.call()),
        batch,
        /* isFirstSure= */ true,
        results -> {
          if (isRefused(attempt, results)) {
            return;
          }
          counters.increment(SchedulerCounter.REHEARSALS_ENDED);
          RehearsalResult result = results.getFirst();
          Attempt timed =
              attempt.overtakenBy(Math.min(placedCount - placedBefore, MAX_PLAIN_OVERTAKEN_BY));
          if (result.isOversized()) {
            // It has read its objects at different times, so it may have gone where no serial run
            // would. Only a rehearsal with reservations can show that it must abort.
            overdue.add(timed.with(result).with(null)); // It notes whether the time was read.
          } else {
            Attempt ready = needsResult ? timed.with(result) : timed.withKeysOf(result);
            queueOf(ready).add(ready);
            plainLane.setPaused(rehearsedBytes > tuning.budgetBytes());
          }
        });
  }

  /** Hands the request back if its rehearsal has no result that may go into a batch. */
  private boolean isRefused(Attempt attempt, List<RehearsalResult> results) {
    if (!results.isEmpty() && (!results.getFirst().isOversized() || mayAbort(attempt))) {
      return false;
    }
    counters.increment(SchedulerCounter.OVERSIZED_REQUESTS);
    SharedRead.forEachIn(attempt.request(), oversized::add);
    return true;
  }

  /**
   * A request that does not fit here aborts, unless its retry may go to a worker with clearly more
   * room. That of a wake or an answer cannot. Nor is a budget of under a megabyte a limit that any
   * application could be held to.
   */
  private boolean mayAbort(Attempt oversizedAttempt) {
    long own = budgetMegabytes();
    return own > 0
        && (largestBudgetMegabytes <= own + own / 4
            || InternalCall.isInternal(oversizedAttempt.call().call()));
  }

  private static long bytesOf(Attempt attempt) {
    return attempt.rehearsed() == null ? 0 : attempt.rehearsed().sizeBytes();
  }

  /** The caller must add the attempt to it. */
  private ArrayDeque<Attempt> queueOf(Attempt attempt) {
    if (attempt.rehearsed() == null) {
      return deferred;
    }
    rehearsedBytes += attempt.rehearsed().sizeBytes();
    return rehearsed;
  }
}
