package baton.engine.scheduler.host;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.run.CrashMarker;
import baton.engine.run.StepExecutor;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.BatchSources;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.common.SchedulerTuning;
import baton.engine.scheduler.common.SealPace;
import baton.engine.scheduler.common.UncommittedBytes;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import baton.engine.scheduler.wire.Demand;
import baton.engine.scheduler.wire.Envelope;
import baton.engine.scheduler.wire.KeyTypes;
import baton.engine.scheduler.wire.Need;
import baton.engine.waits.WaitStage;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Orders the requests that come to one host, and then runs them. It seals a few hundred, gets their
 * positions from the sequencer, and runs them in turn. One that cannot finish is struck alone. It
 * keeps its age, pins what it needs, and joins a later batch once all of that is here.
 *
 * <p>Each further step is surer than the last. Requests that strikes do not help run together in
 * {@link Cohorts}. After some strikes a request is <em>overdue</em>: it bars younger ones from its
 * objects, gets a batch of its own, and keeps that position while it fetches, or else a key made
 * from the time could starve it. After some more it reserves a position.
 *
 * <p>A <em>slow</em> host is the same, with the full limits in place of the budget, and a few
 * requests at a time. So a heavy request holds up only those that need its objects. It runs before
 * it takes a position if it can, since a position that is not closed holds up snapshots, effects
 * and the feed.
 */
public final class BatchHost {
  /** What {@link HostDecoder} makes of an envelope. */
  public record Input(List<Parcel> parcels, List<ActorMessage> messages) {}

  /**
   * What {@link HostEncoder} must be given next, in the order that these were returned.
   *
   * @param wakeAtNanos when to call {@link #advance} again at the latest
   */
  public record Output(List<HostBatch> closed, List<Envelope> envelopes, long wakeAtNanos) {}

  /** A batch that has its positions, a position at another host, or else the start of an epoch. */
  private record Turn(HostBatch batch, ActorMessage.Show show, int epoch) {}

  /** Enough to keep the thread busy while the next batches get their positions. */
  private static final int MAX_UNRUN_BATCHES = 16;

  /** Each pins its objects while the others run, so a slow host takes on only a few. */
  private static final int MAX_SLOW_AT_ONCE = 4;

  /** A batch pauses for at most this many times the gap between two seals. */
  private static final int SEAL_GAPS_IN_A_PAUSE = 10;

  /**
   * A batch takes only a part of the room for large replies, so that the next runs while it
   * commits. The gain is in journal page 286.
   */
  private static final int BATCHES_IN_THE_REPLIES_ROOM = 4;

  private static final int MAX_DOUBLINGS = 20;

  /** The oldest request of a convoy is made to miss each new key, though its queue moves. */
  private static final int LEADS_FOR_A_STRIKE = 4;

  /** More overdue requests than this would wait too long for each other's round trips. */
  private static final int MAX_STRAGGLERS = 8;

  /** Wide requests may have this many pins, however small the cache is set. */
  private static final int ASSURED_PINS = 1 << 14;

  private final ActorContext context;
  private final SchedulerTuning tuning;
  private final boolean isSlow;
  private final SchedulerCounters counters = new SchedulerCounters();
  private final ActorOutbox outbox;
  private final SealPace sealPace;
  private final Residents residents;
  private final HostPrefetcher prefetcher;
  private final Fetcher fetcher;
  private final UnsavedWrites unsaved;
  private final ResidentPolicy policy;
  private final Eviction eviction;
  private final HostRun run;

  /** The large replies that origins may still hold. No more are made while there are too many. */
  private final UncommittedBytes replies = new UncommittedBytes();

  private final long maxReplyBytes;
  private final LookAhead lookAhead;
  private final Convoys convoys;
  private final Ranks ranks;
  private final Chases chases;
  private final SerialFetches serialFetches;
  private final RemoteReads remoteReads;
  private final Cohorts cohorts;

  /** On a slow host, those that it has not taken on yet. They have no luggage and no pins. */
  private final ArrayDeque<Parcel> backlog = new ArrayDeque<>();

  /** Those with pins whose next step has yet to be decided. */
  private final ArrayDeque<Parcel> undecided = new ArrayDeque<>();

  /** On a slow host, those that wait for their turn. */
  private final ArrayDeque<Parcel> queued = new ArrayDeque<>();

  private final RunQueue ready = new RunQueue();

  private final Long2ObjectOpenHashMap<HostBatch> unplaced = new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<Turn> turns = new ArrayDeque<>();

  /** The requests that keep their positions, and those of them that have all that they need. */
  private final Set<Parcel> keeping = new LinkedHashSet<>();

  private final ArrayDeque<Parcel> resumable = new ArrayDeque<>();
  private List<HostBatch> closed = new ArrayList<>();

  /** Null, or a batch that has positions left, and waits for a hurried ask or is a cohort. */
  private HostBatch paused;

  private int activeCount;
  private int overdueCount;
  private long countedPinCount;
  private int unrunCount;

  private long sealCount;
  private long nextSealNanos = Long.MIN_VALUE;
  private long nowNanos;
  private long timeMillis;
  private int epoch;
  private int barrierEpoch;

  public BatchHost(ActorContext context, int self, CrashMarker marker) {
    this.context = context;
    sealPace = new SealPace(context.tuning());
    tuning = context.tuning();
    maxReplyBytes = Math.min(context.roomBytes(), context.budgets().maxUnsettledReplyBytes());
    isSlow = context.topology().isSlowHost(self);
    outbox = new ActorOutbox(context.topology(), self);
    StepExecutor executor = new StepExecutor(context.program(), self);
    executor.noteVisitsIn(marker);
    residents = new Residents(executor, outbox, counters, this::reconsider);
    prefetcher = residents.newPrefetcher();
    fetcher = new Fetcher(context, residents, outbox, counters);
    unsaved = new UnsavedWrites(executor, outbox, counters, tuning.saveStepBytes());
    policy = new ResidentPolicy(context, residents, fetcher, unsaved, outbox, counters);
    eviction = new Eviction(context.roomBytes(), residents, unsaved, fetcher);
    run = new HostRun(context, isSlow, executor, residents, policy, unsaved, counters);
    lookAhead = new LookAhead(context, executor, residents, fetcher, counters);
    convoys = new Convoys(tuning, lookAhead::explore, counters);
    ranks = new Ranks(context, self);
    chases = new Chases(context, self, marker, executor, residents, policy, counters);
    remoteReads = new RemoteReads(context, executor, residents, outbox, counters);
    serialFetches = new SerialFetches(context, outbox, counters);
    DryRun dryRun =
        new DryRun(context, self, marker, executor, residents, run.placeholders(), counters);
    cohorts = new Cohorts(tuning, residents, fetcher, serialFetches, dryRun);
    timeMillis = context.first().timeMillis();
  }

  /** Says when the next inputs arrive, which only measurements need to know. */
  public void setClock(long monotonicNanos) {
    nowNanos = monotonicNanos;
  }

  public void receive(Input input) {
    input.parcels().forEach(parcel -> parcel.arrivedNanos = nowNanos);
    if (isSlow) {
      backlog.addAll(input.parcels()); // One of the messages may withdraw one.
    }
    for (ActorMessage message : input.messages()) {
      switch (message) {
        case ActorMessage.Granted granted -> {
          run.offerSample(granted.loan());
          fetcher.granted(granted);
        }
        case ActorMessage.Refused refused -> {
          remoteReads.located(refused);
          fetcher.refused(refused);
        }
        case ActorMessage.Delayed delayed -> fetcher.delayed(delayed);
        case ActorMessage.Recall recall ->
            residents.recall(recall.type(), recall.key(), recall.age(), ready.readyCount());
        case ActorMessage.Placed placed -> place(placed);
        case ActorMessage.Withdraw(long age) -> withdraw(age);
        case ActorMessage.Cut(int next) -> turns.add(new Turn(null, null, next));
        case ActorMessage.Show show -> turns.add(new Turn(null, show, 0));
        case ActorMessage.Shown shown -> remoteReads.shown(shown);
        case ActorMessage.Committed committed -> {
          sealPace.heard(committed);
          run.settled(committed.settledPosition());
          replies.committed(committed);
          ranks.settled(committed.settledPosition());
          timeMillis = committed.timeMillis();
        }
        default -> throw new IllegalStateException("not for a host: " + message);
      }
    }
    if (!isSlow) {
      prefetcher.beforeAdmitting(input.parcels());
      input.parcels().forEach(this::admit);
    }
  }

  /**
   * Runs one batch at most, so that messages get their turn. It may throw a {@link VisitFailure}.
   */
  public Output advance(long monotonicNanos) {
    nowNanos = monotonicNanos;
    if (mayBeginSlowRun()) {
      beginSlowRun(queued.remove());
    }
    while (!resumable.isEmpty()) {
      runAlone(resumable.getFirst().kept, resumable.remove());
    }
    if (paused != null && paused.isCohort) {
      runCohort(paused);
    } else if (paused != null) {
      runMembers(paused);
    } else if (turns.poll() instanceof Turn turn) {
      take(turn);
    }
    long wakeAtNanos = run.awaitsPosition() ? ActorContext.NEVER : workBetweenRuns();
    wakeAtNanos = Math.min(wakeAtNanos, run.contention().advance(nowNanos));
    wakeAtNanos = paused == null ? wakeAtNanos : Math.min(wakeAtNanos, paused.patienceEndNanos);
    Output output = new Output(closed, outbox.take(), hasWork() ? nowNanos : wakeAtNanos);
    closed = new ArrayList<>();
    return output;
  }

  /** While not allowed, requests that could fill the heap are handed back to their clients. */
  public void allowHeavyRequests(boolean allowed) {
    run.allowHeavy(allowed || !isSlow);
  }

  /** Whether the word of a manifest could let it go on. */
  public boolean awaitsCommit() {
    return !hasRoomForReplies();
  }

  /** Whether it has no request and no object. */
  public boolean isIdle() {
    return activeCount == 0 && backlog.isEmpty() && residents.count() == 0;
  }

  public SchedulerCounters counters() {
    return counters;
  }

  /** Any thread may call it. */
  public Contention.Report contention() {
    return run.contention().report();
  }

  /** Returns when there is more to do. */
  private long workBetweenRuns() {
    while (!backlog.isEmpty()
        && queued.isEmpty()
        && activeCount < MAX_SLOW_AT_ONCE
        && hasRoomForReplies()) {
      ranks.rankFromNow(backlog.element());
      admit(backlog.remove());
    }
    decideAll();
    residents.obeyRecalls(ready.takenCount());
    eviction.evictIfCrowded();
    long wakeAtNanos = Math.min(policy.sweep(nowNanos), endLeases());
    wakeAtNanos = Math.min(wakeAtNanos, advanceConvoys());
    decideAll();
    unsaved.saveSomeOfTheLastEpoch(epoch);
    if (barrierEpoch < epoch && hasClosedEarlierEpochs() && unsaved.hasSavedTheLastEpoch()) {
      barrierEpoch = epoch;
      outbox.sendBarrier(epoch);
    }
    return isSlow ? wakeAtNanos : Math.min(wakeAtNanos, Math.min(sealQueued(), sealCohort()));
  }

  private long advanceConvoys() {
    return convoys.advance(nowNanos, this::requeue, this::unpackAndRetry);
  }

  private boolean hasRoomForReplies() {
    return replies.total() <= maxReplyBytes;
  }

  private boolean hasWork() {
    return (paused == null && !turns.isEmpty())
        || !resumable.isEmpty()
        || !unsaved.hasSavedTheLastEpoch()
        || mayBeginSlowRun();
  }

  /** No other position of this host's may be open during a long run, or its time would be old. */
  private boolean mayBeginSlowRun() {
    return isSlow
        && !queued.isEmpty()
        && unplaced.isEmpty()
        && turns.isEmpty()
        && keeping.isEmpty();
  }

  private void beginSlowRun(Parcel parcel) {
    if (parcel.needsPosition || remoteReads.hasAny(parcel)) {
      seal(new HostBatch(parcel, false), 0);
    } else {
      rehearse(parcel);
    }
  }

  private void rehearse(Parcel parcel) {
    HostRun.Verdict verdict = run.rehearse(parcel, timeMillis);
    if (verdict == HostRun.Verdict.FINISHED) {
      parcel.needsPosition = true; // If that position fails it, it goes the surer way.
      seal(new HostBatch(parcel, false), 0);
    } else {
      conclude(parcel, null, verdict);
    }
  }

  private void admit(Parcel parcel) {
    List<Need> needs = parcel.join.needs();
    HostedSlot anchor = needs.isEmpty() ? null : residentFor(needs.getFirst());
    int foundCount = anchor == null ? 0 : 1;
    while (foundCount < needs.size() && residentFor(needs.get(foundCount)) != null) {
      foundCount++;
    }
    // Its owner also knows where a recalled object is going.
    if (!parcel.join.isRouted() && (foundCount == 0 || anchor.residence.isRecalled())) {
      outbox.sendToOwner(needs.getFirst().key(), parcel.join);
      return;
    }
    activeCount++;
    parcel.anchorAt(anchor);
    parcel.arrivedAtSeal = sealCount;
    policy.keepSomeLuggage(parcel);
    parcel.needsPosition = !isSlow;
    if (foundCount == needs.size() && !isSlow) {
      ready.addArrival(parcel);
    } else {
      remoteReads.admit(parcel);
      pinNeeds(parcel);
      reconsider(parcel);
    }
  }

  /** Returns null unless it is here, and otherwise lets it stay for the request. */
  private HostedSlot residentFor(Need need) {
    if (residents.find(need.type(), need.key()) instanceof HostedSlot slot
        && slot.allows(need.writes())) {
      slot.residence.expectedSweeps = Math.max(slot.residence.expectedSweeps, 1);
      return slot;
    }
    return null;
  }

  private void pinNeeds(Parcel parcel) {
    if (parcel.pins == null) {
      parcel.openLuggage(context.types());
      parcel.pins = new ArrayList<>();
      parcel.join.luggage().forEach(run::offerSample);
      for (Need need : parcel.join.needs()) {
        ObjectPin pin =
            ObjectPin.of(parcel, residents.open(need.type(), need.key()), need.writes());
        pin.slot.residence.wasNamed |= pin.slot.residence.expectedSweeps <= 1;
        parcel.awaitedClasses |= pin.isServed() ? 0 : KeyTypes.bitOf(need.type());
      }
    }
  }

  private void unpackAndRetry(Parcel parcel) {
    pinNeeds(parcel);
    fetcher.unpack(parcel);
    reconsider(parcel);
  }

  private void reconsider(Parcel parcel) {
    parcel.state = Parcel.State.QUEUED;
    undecided.add(parcel);
  }

  private void decideAll() {
    do {
      while (undecided.poll() instanceof Parcel parcel) {
        decide(parcel);
      }
    } while (fetcher.wakeForRoom());
  }

  /** Sends a request that has pins towards its next run, or to another host, or has it wait. */
  private void decide(Parcel parcel) {
    if (parcel.isOverdue && mayFollowFirstObject(parcel)) {
      endOverdue(parcel);
    }
    if (!chases.isChasing(parcel)) {
      policy.trimGuesses(parcel);
    }
    require(parcel.missingCount >= 0, "a request misses only what it has pinned", parcel);
    int betterHost = parcel.betterHost;
    parcel.betterHost = ActorMessage.Refused.NOWHERE;
    int weight = parcel.missingCount == 0 || isSlow || parcel.isOverdue ? 0 : parcel.weight();
    if (betterHost != ActorMessage.Refused.NOWHERE
        && parcel.lastRun == 0
        && weight > 0
        && !Demand.outweighs(parcel.betterWeight, weight)) {
      policy.unpinMissing(parcel); // Its busy objects must not move for a scout's wrong guess.
    }
    if (parcel.missingCount > 0) {
      Demand demand = demandOf(parcel, weight);
      if (betterHost != ActorMessage.Refused.NOWHERE
          && demand.yieldsTo(outbox.self(), weight, betterHost, parcel.betterWeight)) {
        counters.increment(SchedulerCounter.REDIRECTED_REQUESTS);
        forward(parcel, betterHost);
      } else if (waitsInTheQueue(parcel, demand)) {
        fetcher.askForAll(parcel, demand, weight);
        ready.addArrival(parcel);
      } else {
        parcel.state = Parcel.State.WAITING;
        parcel.hasWaited = true;
        run.contention().waits(parcel);
        fetcher.fetch(parcel, demand, weight);
        serialFetches.asked(parcel, chases.isChasing(parcel));
      }
    } else if (remoteReads.awaitsValues(parcel)) {
      parcel.state = Parcel.State.WAITING;
    } else if (chases.isChasing(parcel) && !chases.isBarred(parcel)) {
      chase(parcel);
    } else if (parcel.kept != null) {
      chases.end(parcel);
      resumable.add(parcel);
    } else if (parcel.barrier() instanceof Parcel barrier) {
      parcel.state = Parcel.State.BARRED;
      parcel.awaitedRequest = barrier.join.submission();
      fetcher.unpack(parcel);
      chases.barred(parcel);
      barrier.barred = barrier.barred == null ? new ArrayList<>() : barrier.barred;
      barrier.barred.add(parcel);
    } else if (!parcel.needsPosition || (isSlow && !parcel.isOverdue)) {
      queued.add(parcel);
    } else if (parcel.isOverdue) {
      counters.increment(SchedulerCounter.OVERDUE_ATTEMPTS);
      long lead = leadOf(parcel);
      seal(new HostBatch(parcel, lead > 0), lead);
    } else if (remoteReads.hasAny(parcel)) {
      seal(new HostBatch(parcel, false), 0);
    } else {
      requeue(parcel);
    }
  }

  private void chase(Parcel parcel) {
    if (chases.waitsForRoom(parcel)) {
      parcel.state = Parcel.State.WAITING;
    } else {
      chases.advance(parcel);
      reconsider(parcel);
    }
  }

  /**
   * What a new request lacks is mostly with one ahead of it. The queue always moves, so it need not
   * unpack there.
   */
  private static boolean waitsInTheQueue(Parcel parcel, Demand demand) {
    boolean willStay =
        demand == Demand.WEIGH
            || demand == Demand.PULL
            || (demand == Demand.FOLLOW && parcel.anchor != null);
    return willStay && !parcel.hasQueued && parcel.remote == null && parcel.attemptCount == 0;
  }

  private Demand demandOf(Parcel parcel, int weight) {
    if (isSlow || parcel.isOverdue || parcel.join.moves() >= tuning.maxMoves()) {
      return Demand.INSIST;
    } else if (parcel.kept != null && remoteReads.hasAny(parcel)) {
      return Demand.INSIST; // It has its position.
    } else if (weight == 0 && parcel.join.moves() == 0) {
      return Demand.FOLLOW;
    }
    return 2 * parcel.join.moves() < tuning.maxMoves() ? Demand.WEIGH : Demand.PULL;
  }

  private long leadOf(Parcel parcel) {
    int doublings =
        parcel.strikeCount - tuning.strikesBeforeOverdue() - tuning.strikesBeforeReserving();
    return doublings < 0 ? 0 : (long) tuning.firstLead() << Math.min(doublings, MAX_DOUBLINGS);
  }

  private void requeue(Parcel parcel) {
    parcel.needsCohort |= fetchesInVain(parcel) || parcel.followCount >= tuning.maxFollows();
    if (!parcel.needsCohort) {
      ready.addRetry(parcel, sealCount);
    } else if (parcel.join.luggage().isEmpty()) {
      cohorts.add(parcel);
    } else {
      unpackAndRetry(parcel); // What its scout took by mistake may be what another member needs.
    }
  }

  private boolean fetchesInVain(Parcel parcel) {
    return parcel.futileCount >= tuning.futileFetches();
  }

  /** Returns when to try again. */
  private long sealCohort() {
    if (!hasRoomForReplies()) {
      return ActorContext.NEVER;
    } else if (nowNanos >= cohorts.dueNanos()) {
      seal(cohorts.open(), 0);
    }
    return cohorts.dueNanos();
  }

  /** Returns when to try again. */
  private long sealQueued() {
    int maxSize = tuning.maxBatchSize();
    while (ready.unsealedCount() > 0 && unrunCount < MAX_UNRUN_BATCHES && hasRoomForReplies()) {
      if (ready.unsealedCount() < maxSize && nowNanos < nextSealNanos) {
        return nextSealNanos;
      }
      HostBatch batch = new HostBatch(Math.min(ready.unsealedCount(), maxSize));
      ready.sealed(batch);
      unrunCount++;
      nextSealNanos = nowNanos + sealPace.nanosAfter(batch.size);
      seal(batch, 0);
    }
    return ActorContext.NEVER;
  }

  private void seal(HostBatch batch, long lead) {
    counters.increment(SchedulerCounter.HOST_BATCHES);
    batch.number = sealCount;
    batch.sealedNanos = nowNanos;
    List<ActorMessage.Seal.Reads> reads = remoteReads.sealing(batch.member, sealCount);
    unplaced.put(sealCount, batch);
    outbox.send(
        context.topology().sequencer(),
        new ActorMessage.Seal(sealCount++, batch.size, lead, reads));
  }

  private void place(ActorMessage.Placed placed) {
    HostBatch batch = unplaced.remove(placed.number());
    require(batch != null, "a batch is placed once");
    batch.batch = context.batchOf(placed);
    batch.epoch = placed.epoch();
    batch.placedNanos = nowNanos;
    batch.sources = new BatchSources(placed.firstPosition());
    turns.add(new Turn(batch, null, placed.epoch()));
  }

  private void take(Turn turn) {
    HostBatch batch = turn.batch;
    if (turn.show != null) {
      require(!isSlow, "a slow host's objects may be in the middle of a run");
      remoteReads.show(turn.show);
      return;
    } else if (batch == null) {
      require(
          turn.epoch == epoch + 1 && barrierEpoch == epoch, "one snapshot is under way at a time");
      epoch = turn.epoch;
      unsaved.endEpoch();
      return;
    }
    require(isSlow || batch.epoch == epoch, "a cut follows the batches before it");
    if (batch.isAlone) {
      Parcel parcel = batch.member;
      parcel.leaseEndNanos =
          nowNanos
              + (1_000_000L * tuning.leaseMillis()
                  << Math.min(parcel.endedLeaseCount, MAX_DOUBLINGS));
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
      batch.patienceEndNanos = cohorts.begin(nowNanos);
      runCohort(batch);
      return;
    }
    batch.patienceEndNanos = nowNanos + 1_000L * SEAL_GAPS_IN_A_PAUSE * tuning.sealMicros();
    runMembers(batch);
  }

  /** Where each request needs a fetch of its own, a pause spares it a seal of its own. */
  private void runMembers(HostBatch batch) {
    lookAhead.setTime(batch.batch.timeMillis());
    decideAll(); // Requests whose objects have just come join this very batch.
    advanceConvoys();
    for (int i = 0;
        hasRoomIn(batch) && ready.take(batch, batch.nextPosition()) instanceof Parcel parcel;
        i++) {
      require(parcel.arrivedAtSeal <= batch.number, "a request came before its seal", parcel);
      if (i % HostPrefetcher.REQUESTS_IN_A_GROUP == 0) {
        prefetcher.beforeRunning(ready.nextArrivals(HostPrefetcher.REQUESTS_IN_A_GROUP));
      }
      parcel.openLuggage(context.types());
      if (parcel.pins == null
          && parcel.hasLostAnchor()
          && parcel.join.moves() < tuning.maxMoves()) {
        outbox.sendToOwner(parcel.anchor.key, parcel.afterAnchor());
        leave(parcel);
      } else if (parcel.isTooEarly()) {
        pinNeeds(parcel);
        reconsider(parcel);
      } else if (!convoys.holdsBack(parcel)) {
        conclude(parcel, batch, run.run(parcel, batch, batch.nextPosition()));
        convoys.ran(parcel, run.firstLacked());
        batch.usedCount++;
        batch.addedBytes += run.takeAddedBytes();
      }
    }
    decideAll();
    if (mayPause(batch)) {
      pause(batch, SchedulerCounter.BATCH_PAUSES);
      return;
    }
    paused = null;
    ready.closed(batch);
    unrunCount--;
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
    boolean mayWait = nowNanos < batch.patienceEndNanos;
    if (mayWait && cohorts.isFetching()) {
      return;
    }
    while (hasRoomIn(batch) && cohorts.next() instanceof Parcel parcel) {
      require(parcel.arrivedAtSeal <= batch.number, "a request came before its seal", parcel);
      HostRun.Verdict verdict = run.run(parcel, batch, batch.nextPosition());
      long addedBytes = run.takeAddedBytes();
      if (verdict == HostRun.Verdict.MISSING && mayWait && cohorts.fetch(run)) {
        pause(batch, SchedulerCounter.COHORT_FETCHES);
        return;
      } else if (verdict == HostRun.Verdict.MISSING && !mayWait && batch.usedCount > 0) {
        break;
      }
      cohorts.ran();
      conclude(parcel, batch, verdict);
      batch.usedCount++;
      batch.addedBytes += addedBytes;
    }
    paused = null;
    cohorts.close(nowNanos);
    close(batch);
  }

  private boolean hasRoomIn(HostBatch batch) {
    return batch.usedCount < batch.size
        && batch.addedBytes <= context.roomBytes() / 2
        && batch.replyBytes <= maxReplyBytes / BATCHES_IN_THE_REPLIES_ROOM
        && hasRoomForReplies();
  }

  private boolean mayPause(HostBatch batch) {
    return serialFetches.isUnderWay()
        && hasRoomIn(batch)
        && turns.isEmpty()
        && nowNanos < batch.patienceEndNanos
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
      reviewChase(parcel, verdict);
      run.pinFindings();
      require(parcel.missingCount > 0, "a request that missed an object waits for it", parcel);
      keep(batch, parcel);
    } else {
      letGoOfPosition(parcel);
      conclude(parcel, batch, verdict);
      close(batch);
    }
  }

  private void keep(HostBatch batch, Parcel parcel) {
    parcel.kept = batch;
    keeping.add(parcel);
    reconsider(parcel);
  }

  private static boolean keepsPosition(Parcel parcel) {
    return parcel.isOverdue;
  }

  /** Returns when the next lease ends. */
  private long endLeases() {
    long nextNanos = ActorContext.NEVER;
    for (Parcel parcel : keeping.isEmpty() ? List.<Parcel>of() : List.copyOf(keeping)) {
      if (parcel.leaseEndNanos <= nowNanos && parcel.state == Parcel.State.WAITING) {
        counters.increment(SchedulerCounter.LEASES_ENDED);
        parcel.endedLeaseCount++;
        close(parcel.kept);
        letGoOfPosition(parcel);
        if (remoteReads.hasAny(parcel)) {
          remoteReads.undo(parcel);
          reconsider(parcel);
        }
      } else {
        nextNanos = Math.min(nextNanos, parcel.leaseEndNanos);
      }
    }
    return nextNanos;
  }

  private void letGoOfPosition(Parcel parcel) {
    keeping.remove(parcel);
    parcel.kept = null;
    if (parcel.rank != parcel.usualRank) {
      parcel.rank = parcel.usualRank;
      releaseBarred(parcel); // Some of them are older, and it may have to wait for those.
    }
  }

  private void conclude(Parcel parcel, HostBatch batch, HostRun.Verdict verdict) {
    run.contention().ran(parcel, verdict != HostRun.Verdict.FINISHED, nowNanos);
    if (verdict == HostRun.Verdict.FINISHED) {
      counters.increment(SchedulerCounter.HOSTED_REQUESTS);
      counters.incrementIf(isSlow, SchedulerCounter.HEAVY_REQUESTS);
      counters.times().add(WaitStage.HOST, batch.sealedNanos - parcel.arrivedNanos, 1);
      parcel.hostWait = run.contention().waitOf(parcel, isSlow, nowNanos);
      batch.finished.add(parcel);
      cohorts.noteFinished();
      if (parcel.reply != null
          && parcel.reply.body().length
              >= Math.min(ActorContext.MIN_COUNTED_MESSAGE_BYTES, tuning.largeBytes())) {
        replies.add(batch.batch.firstPosition(), parcel.reply.body().length);
        batch.replyBytes += parcel.reply.body().length;
      }
      policy.keepAskedLuggage(parcel, batch);
      leave(parcel);
      if (isSlow) {
        queued.forEach(this::letOthersIn);
      }
      return;
    }
    pinNeeds(parcel);
    remoteReads.undo(parcel);
    if (chases.needsSlowHost(parcel, run) || !takesRoomForFindings(parcel)) {
      forwardToSlowHost(parcel);
      return;
    }
    reviewChase(parcel, verdict);
    run.pinFindings();
    switch (verdict) {
      case HEAVY -> forwardToSlowHost(parcel);
      case BARRED -> {
        counters.increment(SchedulerCounter.STRUCK_AS_BARRED);
        reconsider(parcel);
      }
      default -> {
        counters.increment(
            verdict == HostRun.Verdict.LATE
                ? SchedulerCounter.STRUCK_FOR_LATER_STAMP
                : SchedulerCounter.STRUCK_FOR_MISSING_OBJECT);
        // A queue at a counter misses each new key together. It moves, and would crawl if all were
        // overdue.
        boolean isExcused =
            convoys.leads(parcel, run.firstLacked())
                && ++parcel.leadCount % LEADS_FOR_A_STRIKE != 0;
        // Further strikes double the lead, which helps only against later stamps.
        if (parcel.isOverdue
            ? verdict == HostRun.Verdict.LATE
            : !(isExcused || run.isBehindAnother())) {
          strike(parcel);
        } else {
          parcel.followCount++;
        }
        parcel.noteLacked(run.firstLacked());
        if (isSlow && !parcel.isOverdue && fetchesInVain(parcel)) {
          makeOverdue(parcel); // It runs alone in any case, and each further try is long.
        }
        reconsider(parcel);
      }
    }
  }

  /** Each link of a chase counts as a strike once it is clear that it has not sufficed. */
  private void reviewChase(Parcel parcel, HostRun.Verdict verdict) {
    for (int left = chases.takeLinkCount(parcel); left > 0 && !parcel.isOverdue; left--) {
      strike(parcel);
    }
    if (verdict == HostRun.Verdict.MISSING) {
      chases.consider(parcel, run);
      if (chases.isChasing(parcel)) {
        remoteReads.forget(parcel);
      }
    } else if (parcel.trail != null) {
      run.forgetGuesses();
    }
  }

  /** A wide request that finds no room for its pins can wait without any at a slow host. */
  private boolean takesRoomForFindings(Parcel parcel) {
    int addedCount = run.findingCount() - ActorContext.MAX_UNCOUNTED_KEYS - parcel.countedPinCount;
    if (isSlow || addedCount <= 0) {
      return true;
    } else if (countedPinCount
        > Math.max(ASSURED_PINS, context.roomBytes() / ActorContext.BYTES_FOR_A_KEY)) {
      return false;
    }
    parcel.countedPinCount += addedCount;
    countedPinCount += addedCount;
    return true;
  }

  /**
   * Those that came during a long run go before the next. Each request yields only a few times, so
   * it ends.
   */
  private void letOthersIn(Parcel next) {
    if (!next.isOverdue && next.rankingCount < MAX_SLOW_AT_ONCE && !fetcher.isShortOfRoom(next)) {
      ranks.rankFromNow(next);
    }
  }

  /**
   * Overdue requests fetch one after another, so one that would have company tries a cohort first.
   */
  private void strike(Parcel parcel) {
    if (isStraggler(parcel)) {
      makeOverdue(parcel);
    } else if (parcel.isOverdue || parcel.strikeCount + 1 < tuning.strikesBeforeOverdue()) {
      parcel.strikeCount++;
    } else if (isSlow || parcel.hasRunInCohort || (overdueCount == 0 && cohorts.isEmpty())) {
      makeOverdue(parcel);
    } else {
      parcel.needsCohort = true;
    }
  }

  /**
   * A cohort waits for no object that another holder has, so a chain among busy objects gains about
   * one link from each. That pays only if many share those cohorts.
   */
  private boolean isStraggler(Parcel parcel) {
    return !parcel.isOverdue
        && parcel.hasRunInCohort
        && parcel.trail != null
        && overdueCount + cohorts.requestCount() < MAX_STRAGGLERS;
  }

  private void makeOverdue(Parcel parcel) {
    fetcher.unpackToWrite(parcel);
    parcel.strikeCount = tuning.strikesBeforeOverdue();
    parcel.isOverdue = true;
    overdueCount++;
    remoteReads.forget(parcel);
    parcel.pins.forEach(ObjectPin::bar);
  }

  private boolean mayFollowFirstObject(Parcel parcel) {
    return !isSlow
        && parcel.kept == null
        && parcel.hasLostFirstObject()
        && parcel.join.moves() < tuning.maxMoves();
  }

  /**
   * An overdue request stays on its host, and so would those that it bars. They would pull a busy
   * object away from its queue, and that queue would pull it back. So they follow it instead.
   */
  private void endOverdue(Parcel parcel) {
    parcel.pins.forEach(ObjectPin::unbar);
    parcel.isOverdue = false;
    parcel.strikeCount = tuning.strikesBeforeOverdue() - 1;
    overdueCount--;
    releaseBarred(parcel);
  }

  private void forwardToSlowHost(Parcel parcel) {
    counters.increment(SchedulerCounter.STRUCK_AS_HEAVY);
    fetcher.unpackToWrite(parcel);
    int host =
        isSlow
            ? context.peers().largerHost().orElseThrow()
            : context.topology().slowHostOf(outbox.self());
    // Nothing counts the keys of those that wait. Those that few runs have found are soon found
    // again.
    ActorMessage.Join join =
        onward(parcel, (long) ActorContext.MAX_UNCOUNTED_KEYS * parcel.attemptCount);
    if (context.queuesHeavyAtOrigins() && !isSlow) {
      outbox.sendToOrigin(
          join.age(), new ActorMessage.Referred(join.age(), host, join.moves(), join.needs()));
    } else {
      outbox.sendToOrigin(join.age(), new ActorMessage.Heavy(join.age()));
      outbox.send(host, join);
    }
    leave(parcel);
  }

  private void withdraw(long age) {
    if (backlog.removeIf(parcel -> parcel.join.age() == age)) {
      outbox.sendToOrigin(age, new ActorMessage.Withdrawn(age));
    }
  }

  private void forward(Parcel parcel, int host) {
    outbox.send(host, onward(parcel, Long.MAX_VALUE));
    leave(parcel);
  }

  private ActorMessage.Join onward(Parcel parcel, long maxNeedCount) {
    require(parcel.kept == null, "a request that has a position stays", parcel);
    remoteReads.undo(parcel);
    return parcel.onward(maxNeedCount);
  }

  private void leave(Parcel parcel) {
    activeCount--;
    overdueCount -= parcel.isOverdue ? 1 : 0;
    if (parcel.anchor != null) {
      parcel.anchor.residence.anchoredCount--;
    }
    countedPinCount -= parcel.countedPinCount;
    parcel.state = Parcel.State.GONE;
    remoteReads.forget(parcel);
    chases.end(parcel);
    if (parcel.pins != null) {
      policy.unpinAll(parcel);
      fetcher.left(parcel);
      releaseBarred(parcel);
    }
  }

  private void releaseBarred(Parcel parcel) {
    if (parcel.barred instanceof List<Parcel> barred) {
      parcel.barred = null;
      barred.forEach(this::reconsider);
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
