package baton.engine.scheduler.host;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.common.SchedulerTuning;
import baton.engine.scheduler.wire.ActorOutbox;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Runs a host's batches in the order of their positions, and closes them. A batch of queued
 * requests, or a cohort, may pause for objects, and no other runs meanwhile. A request that is
 * alone may keep its position for a lease, while later batches run.
 */
final class BatchRunner {
  /** A batch pauses for at most this many times the gap between two seals. */
  private static final int SEAL_GAPS_IN_A_PAUSE = 10;

  private final HostParts parts;
  private final ActorContext context;
  private final SchedulerTuning tuning;
  private final boolean isSlow;
  private final SchedulerCounters counters;
  private final ActorOutbox outbox;
  private final Undecided undecided;
  private final RunQueue ready;
  private final ReplyRoom replies;
  private final HostPrefetcher prefetcher;
  private final UnsavedWrites unsaved;
  private final HostRun run;
  private final LookAhead lookAhead;
  private final Convoys convoys;
  private final Chases chases;
  private final SerialFetches serialFetches;
  private final RemoteReads remoteReads;
  private final Cohorts cohorts;
  private final HostedRequests requests;
  private final Sealer sealer;
  private final Dispatcher dispatcher;
  private final RunEndings endings;

  /** The requests that keep their positions. */
  private final Set<Parcel> keeping = new LinkedHashSet<>();

  private List<HostBatch> closed = new ArrayList<>();

  /** Null, or a batch that has positions left, and waits for a hurried ask or is a cohort. */
  private HostBatch paused;

  private int epoch;
  private int barrierEpoch;

  BatchRunner(
      HostParts parts,
      HostedRequests requests,
      Sealer sealer,
      Dispatcher dispatcher,
      RunEndings endings) {
    this.parts = parts;
    this.requests = requests;
    this.sealer = sealer;
    this.dispatcher = dispatcher;
    this.endings = endings;
    context = parts.context;
    tuning = parts.tuning;
    isSlow = parts.isSlow;
    counters = parts.counters;
    outbox = parts.outbox;
    undecided = parts.undecided;
    ready = parts.ready;
    replies = parts.replies;
    prefetcher = parts.prefetcher;
    unsaved = parts.unsaved;
    run = parts.run;
    lookAhead = parts.lookAhead;
    convoys = parts.convoys;
    chases = parts.chases;
    serialFetches = parts.serialFetches;
    remoteReads = parts.remoteReads;
    cohorts = parts.cohorts;
  }

  /** Takes one turn at most. A rehearsal runs at that time of the log. */
  void runNext(long timeMillis) {
    if (mayBeginSlowRun()) {
      beginSlowRun(dispatcher.queued.remove(), timeMillis);
    }
    while (dispatcher.resumable.poll() instanceof Parcel parcel) {
      runAlone(parcel.kept, parcel);
    }
    if (paused != null && paused.isCohort) {
      runCohort(paused);
    } else if (paused != null) {
      runMembers(paused);
    } else if (sealer.takeTurn() instanceof Sealer.Turn turn) {
      take(turn);
    }
  }

  boolean hasWork() {
    return (paused == null && sealer.hasTurn())
        || !dispatcher.resumable.isEmpty()
        || !unsaved.hasSavedTheLastEpoch()
        || mayBeginSlowRun();
  }

  /** When the batch that has paused must go on. */
  long patienceEndNanos() {
    return paused == null
        ? ActorContext.NEVER
        : Math.min(paused.patienceEndNanos, cohorts.recallEndNanos());
  }

  List<HostBatch> takeClosed() {
    List<HostBatch> taken = closed;
    closed = new ArrayList<>();
    return taken;
  }

  /** Saves some of what the last snapshot lacks, and tells the owners once they have all of it. */
  void advanceSnapshot() {
    unsaved.saveSomeOfTheLastEpoch(epoch);
    if (barrierEpoch < epoch && hasClosedEarlierEpochs() && unsaved.hasSavedTheLastEpoch()) {
      barrierEpoch = epoch;
      outbox.sendBarrier(epoch);
    }
  }

  /** Returns when the next lease ends. */
  long endLeases() {
    long nextNanos = ActorContext.NEVER;
    for (Parcel parcel : keeping.isEmpty() ? List.<Parcel>of() : List.copyOf(keeping)) {
      if (parcel.leaseEndNanos <= parts.nowNanos && parcel.state == Parcel.State.WAITING) {
        counters.increment(SchedulerCounter.LEASES_ENDED);
        parcel.endedLeaseCount++;
        close(parcel.kept);
        letGoOfPosition(parcel);
        if (remoteReads.hasAny(parcel)) {
          remoteReads.undo(parcel);
          undecided.add(parcel);
        }
      } else {
        nextNanos = Math.min(nextNanos, parcel.leaseEndNanos);
      }
    }
    return nextNanos;
  }

  /** No other position of this host's may be open during a long run, or its time would be old. */
  private boolean mayBeginSlowRun() {
    return isSlow
        && !dispatcher.queued.isEmpty()
        && !sealer.awaitsPositions()
        && !sealer.hasTurn()
        && keeping.isEmpty();
  }

  private void beginSlowRun(Parcel parcel, long timeMillis) {
    if (parcel.needsPosition || remoteReads.hasAny(parcel)) {
      sealer.seal(new HostBatch(parcel, false), 0);
    } else {
      rehearse(parcel, timeMillis);
    }
  }

  private void rehearse(Parcel parcel, long timeMillis) {
    HostRun.Verdict verdict = run.rehearse(parcel, timeMillis);
    if (verdict == HostRun.Verdict.FINISHED) {
      parcel.needsPosition = true; // If that position fails it, it goes the surer way.
      sealer.seal(new HostBatch(parcel, false), 0);
    } else {
      endings.conclude(parcel, null, verdict);
    }
  }

  private void take(Sealer.Turn turn) {
    HostBatch batch = turn.batch();
    if (turn.show() != null) {
      require(!isSlow, "a slow host's objects may be in the middle of a run");
      remoteReads.show(turn.show());
      return;
    } else if (batch == null) {
      require(
          turn.epoch() == epoch + 1 && barrierEpoch == epoch,
          "one snapshot is under way at a time");
      epoch = turn.epoch();
      unsaved.endEpoch();
      parts.work.endEpoch();
      return;
    }
    require(isSlow || batch.epoch == epoch, "a cut follows the batches before it");
    parts.work.beginning(batch);
    if (batch.isAlone) {
      Parcel parcel = batch.member;
      parcel.leaseEndNanos =
          parts.nowNanos
              + (1_000_000L * tuning.leaseMillis()
                  << Math.min(parcel.endedLeaseCount, Escalation.MAX_DOUBLINGS));
      if (batch.isReserving) {
        outrankAll(parcel);
      }
      if (remoteReads.awaitsValues(parcel)) {
        keep(batch, parcel);
      } else {
        runAlone(batch, parcel);
      }
      return;
    } else if (batch.isCohort) {
      batch.patienceEndNanos = cohorts.begin(parts.nowNanos);
      runCohort(batch);
      return;
    }
    batch.patienceEndNanos = parts.nowNanos + 1_000L * SEAL_GAPS_IN_A_PAUSE * tuning.sealMicros();
    runMembers(batch);
  }

  /** Where each request needs a fetch of its own, a pause spares it a seal of its own. */
  private void runMembers(HostBatch batch) {
    lookAhead.setTime(batch.batch.timeMillis());
    dispatcher.decideAll(); // Requests whose objects have just come join this very batch.
    dispatcher.advanceConvoys();
    for (int i = 0;
        hasRoomIn(batch) && ready.take(batch, batch.nextPosition()) instanceof Parcel parcel;
        i++) {
      require(parcel.arrivedAtSeal <= batch.number, "a request came before its seal", parcel);
      if (i % HostPrefetcher.REQUESTS_IN_A_GROUP == 0) {
        prefetcher.beforeRunning(ready.nextArrivals(HostPrefetcher.REQUESTS_IN_A_GROUP));
      }
      parcel.openLuggage();
      if (parcel.pins == null
          && parcel.hasLostAnchor()
          && parcel.join.moves() < tuning.maxMoves()) {
        outbox.sendToOwner(parcel.anchor.key, parcel.afterAnchor());
        requests.leave(parcel);
      } else if (parcel.isTooEarly()) {
        requests.pinNeeds(parcel);
        undecided.add(parcel);
      } else if (!convoys.holdsBack(parcel)) {
        endings.conclude(parcel, batch, run.run(parcel, batch, batch.nextPosition()));
        convoys.ran(parcel, run.firstLacked());
        batch.usedCount++;
        batch.addedBytes += run.takeAddedBytes();
      }
    }
    dispatcher.decideAll();
    if (mayPause(batch)) {
      pause(batch, SchedulerCounter.BATCH_PAUSES);
      return;
    }
    paused = null;
    sealer.ranQueued(batch);
    close(batch);
  }

  /** Leaves a batch open, cohort or not. Residents may come and go before it runs on. */
  private void pause(HostBatch batch, SchedulerCounter reason) {
    require(!batch.returnsResidents, "an object's return goes before the next ask for it");
    counters.increment(reason);
    paused = batch;
    run.endChanges(batch);
  }

  /**
   * Once its time is up, the members that lack an object wait for the next cohort. But the oldest
   * is struck, so that it becomes overdue in the end.
   */
  private void runCohort(HostBatch batch) {
    boolean mayWait = parts.nowNanos < batch.patienceEndNanos;
    if (mayWait && cohorts.isFetching(parts.nowNanos)) {
      return;
    } else if (cohorts.mayAwaitLuggage()) {
      requests.unpackWhatIsAskedFor();
    }
    while (hasRoomIn(batch) && cohorts.next() instanceof Parcel parcel) {
      require(parcel.arrivedAtSeal <= batch.number, "a request came before its seal", parcel);
      HostRun.Verdict verdict = run.run(parcel, batch, batch.nextPosition());
      long addedBytes = run.takeAddedBytes();
      if (verdict == HostRun.Verdict.MISSING && mayWait && cohorts.fetch(run, parts.nowNanos)) {
        if (!parts.disputes.isLosing()) {
          batch.patienceEndNanos = cohorts.renew(batch.patienceEndNanos, parts.nowNanos);
        }
        pause(batch, SchedulerCounter.COHORT_FETCHES);
        return;
      } else if (verdict == HostRun.Verdict.MISSING && !mayWait && batch.usedCount > 0) {
        break;
      }
      cohorts.ran();
      endings.conclude(parcel, batch, verdict);
      batch.usedCount++;
      batch.addedBytes += addedBytes;
    }
    paused = null;
    cohorts.close(parts.nowNanos);
    close(batch);
    if (parts.disputes.isLosing() && cohorts.isCrowded()) {
      cohorts.disband().forEach(requests::forwardToHighestHost);
    }
  }

  private boolean hasRoomIn(HostBatch batch) {
    return batch.usedCount < batch.size
        && batch.addedBytes <= context.roomBytes() / 2
        && replies.hasRoomIn(batch);
  }

  private boolean mayPause(HostBatch batch) {
    return serialFetches.isUnderWay()
        && hasRoomIn(batch)
        && !sealer.hasTurn()
        && parts.nowNanos < batch.patienceEndNanos
        && !batch.returnsResidents;
  }

  /**
   * Older requests may pin what it needs while they wait for the next reservation, so it must go
   * first.
   */
  private static void outrankAll(Parcel parcel) {
    parcel.rank = Parcel.FIRST_RANK;
  }

  private void runAlone(HostBatch batch, Parcel parcel) {
    HostRun.Verdict verdict = run.run(parcel, batch, batch.batch.firstPosition());
    // A later position would mostly use some link of a long chain first.
    boolean needsNoPosition =
        (parcel.trail != null && !run.dependsOnItsPlace()) || chases.needsSlowHost(parcel, run);
    if (verdict == HostRun.Verdict.MISSING && keepsPosition(parcel) && !needsNoPosition) {
      counters.increment(SchedulerCounter.POSITIONS_KEPT);
      endings.pinFindings(parcel, verdict);
      require(parcel.missingCount > 0, "a request that missed an object waits for it", parcel);
      keep(batch, parcel);
    } else {
      letGoOfPosition(parcel);
      endings.conclude(parcel, batch, verdict);
      close(batch);
    }
  }

  private void keep(HostBatch batch, Parcel parcel) {
    parcel.kept = batch;
    keeping.add(parcel);
    undecided.add(parcel);
  }

  private static boolean keepsPosition(Parcel parcel) {
    return parcel.isOverdue;
  }

  private void letGoOfPosition(Parcel parcel) {
    keeping.remove(parcel);
    parcel.kept = null;
    if (parcel.rank != parcel.usualRank) {
      parcel.rank = parcel.usualRank;
      undecided.addBarredBy(parcel); // Some of them are older, and it may have to wait for those.
    }
  }

  private void close(HostBatch batch) {
    run.endChanges(batch);
    unsaved.saveUrgent();
    batch.close();
    closed.add(batch);
    if (isSlow) {
      outbox.sendBarrier(batch.epoch + 1);
    }
  }

  private boolean hasClosedEarlierEpochs() {
    return keeping.stream().allMatch(parcel -> parcel.kept.epoch >= epoch);
  }
}
