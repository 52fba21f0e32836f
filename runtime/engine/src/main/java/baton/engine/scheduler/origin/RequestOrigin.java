package baton.engine.scheduler.origin;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.batch.ClientRequest;
import baton.engine.batch.IdRules;
import baton.engine.batch.RequestAnswer;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.run.CrashMarker;
import baton.engine.run.ValueSlot;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.BatchInput;
import baton.engine.scheduler.common.BatchReport;
import baton.engine.scheduler.common.BatchSources;
import baton.engine.scheduler.common.RequestRules;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.common.SealPace;
import baton.engine.scheduler.common.Stamps;
import baton.engine.scheduler.wire.ActorCodec;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import baton.engine.scheduler.wire.Loan;
import baton.engine.scheduler.wire.Need;
import baton.engine.scheduler.wire.Ticket;
import baton.engine.scheduler.wire.Topology;
import baton.engine.scheduler.wire.WrittenVersion;
import baton.engine.waits.WaitStage;
import baton.steps.Outcome;
import baton.steps.RequestLog;
import baton.steps.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Admits one shard's requests, and answers them. Each first travels as a continuation, most with a
 * position in a standing batch. If it comes to its end in time, that run is the real one. Only the
 * origin decides so, since only it knows whether the deadline has struck the request meanwhile.
 */
public final class RequestOrigin {
  private static final int PLANNED_AT_ONCE = 32;
  private static final long HEAVY_SWEEP_NANOS = 50_000_000;

  private final ActorContext context;
  private final ActorCodec codec;
  private final ActorOutbox outbox;
  private final SealPace sealPace;
  private final SchedulerCounters counters;
  private final StandingPolicy policy;
  private final Scout scout;
  private final Map<String, KeyPredictor> predictors = new HashMap<>();
  private final HeldAnswers answers;
  private final AdmissionWindow window;
  private final StalledShards stalls;
  private final Long2ObjectOpenHashMap<OpenRequest> byAge = new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<OpenRequest> unsealed = new ArrayDeque<>();
  private final List<OpenRequest> unplanned = new ArrayList<>();
  private final ArrayDeque<StandingBatch> unplaced = new ArrayDeque<>();

  /** In order of position. */
  private final ArrayDeque<StandingBatch> placed = new ArrayDeque<>();

  /** By their first positions, the placed batches that have not been reported. */
  private final TreeMap<Long, StandingBatch> unreported = new TreeMap<>();

  /** The workflows that get room when a batch is committed. */
  private final Set<WorkflowRoom> uncommitted = new LinkedHashSet<>();

  private final ByteWriter scratch = new ByteWriter();
  private List<BatchReport> reports = new ArrayList<>();
  private long lastTurn;
  private long sealCount;
  private long nextSealNanos = Long.MIN_VALUE;
  private long nowNanos;
  private long timeMillis;
  private int epoch;
  private int barrierEpoch;

  /**
   * Open requests that are known to be heavy. The window leaves them out, or their backlog would
   * keep quick ones waiting.
   */
  private int heavyCount;

  /** By slow host. */
  private final Map<Integer, HeavyQueue> heavyQueues = new LinkedHashMap<>();

  private long nextHeavySweepNanos = Long.MIN_VALUE;

  /** Written only so that the JIT compiler cannot remove the reads that prefetch. */
  @SuppressWarnings("unused")
  private long prefetched;

  public RequestOrigin(
      ActorContext context, ActorOutbox outbox, CrashMarker marker, SchedulerCounters counters) {
    this.context = context;
    window = new AdmissionWindow(context.topology().shardCount());
    stalls = new StalledShards(context.topology().shardCount());
    sealPace = new SealPace(context.tuning());
    this.outbox = outbox;
    this.counters = counters;
    codec = new ActorCodec(context.types());
    policy = new StandingPolicy(context);
    scout = new Scout(context, outbox, marker, counters);
    answers = new HeldAnswers(context.first().firstPosition(), counters);
    timeMillis = context.first().timeMillis();
  }

  public Lessons lessons() {
    Map<String, List<Lessons.Key>> keys = new HashMap<>();
    predictors.forEach((workflow, predictor) -> keys.put(workflow, predictor.lessons()));
    return new Lessons(keys, policy.hostedWorkflows());
  }

  /** Call it before any request. */
  public void inherit(Lessons lessons) {
    lessons
        .predictedKeys()
        .forEach((workflow, keys) -> predictorOf(workflow).inherit(keys, context.types()));
    lessons.hostedWorkflows().forEach(policy::inheritHosted);
  }

  /** The requests that have run, and wait for their manifests. */
  public int heldCount() {
    return answers.count();
  }

  /** The requests that it has admitted and not answered. */
  public int openCount() {
    return byAge.size() + answers.count();
  }

  /** How many more requests could run in good time. It may be negative. */
  public int room() {
    return window.limit() - countInWindow();
  }

  private int countInWindow() {
    return stalls.countedOf(byAge.size() - heavyCount);
  }

  /** The size of the replies that wait for their manifests. */
  public long heldReplyBytes() {
    return answers.bytes();
  }

  public long positionAfterCommitted() {
    return answers.positionAfterCommitted();
  }

  public int unsettledCount() {
    return answers.unsettledCount();
  }

  public long settledPosition() {
    return answers.settledPosition();
  }

  /** The latest time that it knows to have been given out. */
  public long timeMillis() {
    return timeMillis;
  }

  /**
   * A position is always asked for after its request has arrived, so it is above all that were
   * answered by then.
   */
  public void submit(ClientRequest client, long monotonicNanos) {
    counters.increment(SchedulerCounter.SUBMISSIONS);
    Submission submission = client.submission();
    String workflow =
        submission instanceof Submission.Call call
            ? context.program().workflowOf(call.call())
            : null;
    OpenRequest request =
        new OpenRequest(
            client,
            nextAge(),
            RequestRules.fingerprintOf(submission, context.fingerprintKey()),
            workflow == null ? null : policy.scoreOf(workflow));
    byAge.put(request.age, request);
    request.admittedNanos = monotonicNanos;
    stalls.admitted(monotonicNanos);
    request.underWayCount = countInWindow();
    if (workflow != null) {
      predict(request, workflow);
    }
    nowNanos = monotonicNanos;
    if (request.score == null || request.score.room.admits(request)) {
      setOut(request);
    }
  }

  private void setOut(OpenRequest request) {
    scout.setClocks(nowNanos, timeMillis);
    if (request.score != null
        && request.score.length.isTriedFirst()
        && scout.beginIfWide(request)) {
      request.hasArrived = true; // It has no traveller, so it says nothing of how those fare.
    } else if (request.score == null || request.score.deservesPosition()) {
      unsealed.add(request);
    } else {
      counters.increment(SchedulerCounter.TRAVELS_WITHOUT_POSITION);
      if (request.isPredicted()) {
        unplanned.add(request);
      } else {
        depart(request, Ticket.NO_POSITION, timeMillis, IdRules.NONE);
      }
      if (unplanned.size() == PLANNED_AT_ONCE) {
        departUnplanned();
      }
    }
  }

  private void departUnplanned() {
    scout.setClocks(nowNanos, timeMillis);
    scout.nameAll(unplanned);
    for (OpenRequest request : unplanned) {
      if (scout.sendStraight(request)) {
        noteDeparture(request);
      } else {
        scout.takeAhead(request);
        depart(request, Ticket.NO_POSITION, timeMillis, IdRules.NONE);
      }
    }
    unplanned.clear();
  }

  /** Their requests have left the processor's cache, and come back sooner together. */
  public void receiveAll(List<ActorMessage.Result> results, long monotonicNanos) {
    OpenRequest[] requests = new OpenRequest[results.size()];
    for (int i = 0; i < requests.length; i++) {
      requests[i] = requestOf(results.get(i).age());
    }
    long sum = 0;
    for (OpenRequest request : requests) {
      sum += request.usefulClasses + request.firstMoves + (request.guesses == null ? 0 : 1);
    }
    prefetched = sum;
    for (int i = 0; i < requests.length; i++) {
      receive(results.get(i), monotonicNanos);
    }
  }

  public void receive(ActorMessage.ToOrigin message, long monotonicNanos) {
    nowNanos = monotonicNanos;
    answers.setClock(nowNanos);
    scout.setClocks(nowNanos, timeMillis);
    switch (message) {
      case ActorMessage.Placed given -> place(given);
      case ActorMessage.Arrived arrived when arrived.ticket().depositedBytes() == 0 ->
          arrived(requestOf(arrived.ticket().age()), arrived);
      case ActorMessage.Arrived arrived ->
          gather(arrived.ticket().age(), parts -> parts.add(arrived));
      case ActorMessage.Deposit deposit -> gather(deposit.age(), parts -> parts.add(deposit));
      case ActorMessage.Kept(long position, long digest) -> {
        StandingBatch standing = unreported.floorEntry(position).getValue();
        require(standing.awaitedDigestCount > 0, "an owner sends only a digest that is awaited");
        standing.awaitedDigestCount--;
        standing.input.addWrites(digest);
        reportIfComplete(standing);
      }
      case ActorMessage.Lent(long age, Loan loan) -> scout.lent(requestOf(age), loan);
      case ActorMessage.Busy busy ->
          scout.busy(busy.age() == ActorMessage.Busy.UNASKED ? null : requestOf(busy.age()), busy);
      case ActorMessage.Result result -> {
        OpenRequest request = requestOf(result.age());
        if (!request.hasArrived) {
          noteArrival(request, /* isWorthAPosition= */ false);
        }
        scout.ran(request, result);
        request.hostWait = result.hostWait();
        answer(request, result.batchPosition(), result.reply(), result.log());
        if (request.heavyQueue != null) {
          request.heavyQueue.ended(request, /* hasRun= */ true, nowNanos);
        }
      }
      case ActorMessage.Heavy(long age) -> {
        if (byAge.get(age) instanceof OpenRequest request) {
          noteHeavy(request);
        }
      }
      case ActorMessage.Referred referred -> queueHeavy(requestOf(referred.age()), referred);
      case ActorMessage.Withdrawn(long age) -> {
        OpenRequest request = requestOf(age);
        handBack(request);
        request.heavyQueue.ended(request, /* hasRun= */ false, nowNanos);
      }
      case ActorMessage.Cut(int next) -> {
        require(next == epoch + 1 && barrierEpoch == epoch, "one snapshot is under way at a time");
        epoch = next;
      }
      case ActorMessage.Committed committed -> {
        sealPace.heard(committed);
        timeMillis = Math.max(timeMillis, committed.timeMillis());
        long ranCount = committed.orderedCount() - counters.get(SchedulerCounter.REQUESTS_ORDERED);
        counters.add(SchedulerCounter.REQUESTS_ORDERED, ranCount);
        window.clusterRan(ranCount, nowNanos);
        answers.committed(committed);
        for (WorkflowRoom room : uncommitted) {
          room.committed(committed);
          setOutWaiting(room);
        }
        uncommitted.removeIf(room -> !room.hasUncommitted());
      }
    }
  }

  /** Requests that any host can run go to those that are in use there. */
  public void useHostsOf(Topology inUse) {
    scout.useHostsOf(inUse);
  }

  /** Ends a run of events, and returns when it must be called again at the latest. */
  public long advance(long monotonicNanos) {
    nowNanos = monotonicNanos;
    departUnplanned();
    long deadlineNanos = Math.min(closeOverdueBatches(), sweepHeavyQueues());
    if (barrierEpoch < epoch && hasClosedEarlierEpochs()) {
      barrierEpoch = epoch;
      outbox.sendBarrier(epoch);
    }
    while (!unsealed.isEmpty()
        && (nowNanos >= nextSealNanos || unsealed.size() >= context.tuning().maxBatchSize())) {
      seal();
    }
    deadlineNanos = answers.hasAnswers() ? nowNanos : deadlineNanos;
    return Math.min(unsealed.isEmpty() ? ActorContext.NEVER : nextSealNanos, deadlineNanos);
  }

  public List<BatchReport> takeReports() {
    List<BatchReport> taken = reports;
    reports = new ArrayList<>();
    return taken;
  }

  public List<RequestAnswer> takeAnswers() {
    return answers.takeAnswers();
  }

  public List<RequestLog> takeLogs() {
    return answers.takeLogs();
  }

  /**
   * Ages follow the settled position, which every origin hears of. So they need no clock, and only
   * finitely many requests can ever be older than a given one.
   */
  private long nextAge() {
    lastTurn = Math.max(lastTurn + 1, settledPosition() - context.first().firstPosition());
    return lastTurn * context.topology().shardCount() + outbox.self();
  }

  private void predict(OpenRequest request, String workflow) {
    Submission.Call call = (Submission.Call) request.submission();
    KeyPredictor predictor = predictorOf(workflow);
    if (predictor.samplesNext()) {
      request.learner = predictor;
    } else if (KeyPredictor.isSmall(call)) {
      request.predictions = predictor.predictions();
    }
  }

  private KeyPredictor predictorOf(String workflow) {
    return predictors.computeIfAbsent(
        workflow, _ -> new KeyPredictor(context.tuning().patternSamples()));
  }

  private OpenRequest requestOf(long age) {
    OpenRequest request = byAge.get(age);
    require(request != null, "a request is in one place at a time, and runs once");
    return request;
  }

  private void seal() {
    Map<JourneyLength, StandingBatch> batches = new LinkedHashMap<>();
    for (int left = Math.min(unsealed.size(), context.tuning().maxBatchSize()); left > 0; left--) {
      OpenRequest request = unsealed.remove();
      boolean isLong = request.score != null && request.score.length.isLong();
      batches
          .computeIfAbsent(
              isLong ? request.score.length : null, length -> new StandingBatch(length != null))
          .members
          .add(request);
    }
    batches.values().forEach(this::seal);
  }

  private void seal(StandingBatch batch) {
    unplaced.add(batch);
    nextSealNanos = nowNanos + sealPace.nanosAfter(batch.members.size());
    counters.increment(SchedulerCounter.STANDING_BATCHES);
    outbox.send(
        context.topology().sequencer(),
        new ActorMessage.Seal(sealCount++, batch.members.size(), 0));
  }

  private void place(ActorMessage.Placed given) {
    require(given.number() == sealCount - unplaced.size(), "batches are placed in turn");
    require(given.epoch() == epoch, "a cut follows the batches before it");
    StandingBatch standing = unplaced.remove();
    standing.batch = context.batchOf(given);
    standing.epoch = given.epoch();
    long waitMicros = context.tuning().deadlineMicros();
    for (OpenRequest request : standing.members) {
      waitMicros =
          Math.max(waitMicros, request.score == null ? 0 : request.score.length.deadlineMicros());
    }
    standing.deadlineNanos = nowNanos + 1_000 * waitMicros;
    standing.undecidedCount = standing.members.size();
    standing.input = new BatchInput(standing.batch, context.types(), new ByteWriter());
    standing.sources = new BatchSources(given.firstPosition());
    unreported.put(given.firstPosition(), standing);
    placed.add(standing);
    timeMillis = Math.max(timeMillis, given.timeMillis());
    long position = given.firstPosition();
    for (OpenRequest request : standing.members) {
      request.batch = standing;
      depart(request, position++, given.timeMillis(), given.idRules());
    }
  }

  private void depart(OpenRequest request, long position, long batchMillis, IdRules idRules) {
    noteDeparture(request);
    request.maxHops =
        request.score == null ? context.tuning().maxHops() : request.score.length.maxHops();
    Submission submission = request.submission();
    outbox.send(
        request.firstShard,
        new ActorMessage.Start(
            Ticket.first(request.age, position, batchMillis, submission.isRead(), request.maxHops),
            submission,
            RequestRules.mayRun(submission, idRules)));
  }

  private void noteDeparture(OpenRequest request) {
    counters.increment(SchedulerCounter.DEPARTURES);
    request.departedNanos = Math.max(nowNanos, request.admittedNanos);
    Need first = RequestRules.firstKeyOf(request.submission(), context.types());
    request.firstShard = first == null ? outbox.self() : context.topology().ownerOf(first.key());
    if (request.firstShard != outbox.self()) {
      stalls.setOutAt(request.firstShard, request.departedNanos);
    }
  }

  private void noteArrival(OpenRequest request, boolean isWorthAPosition) {
    counters.increment(SchedulerCounter.ARRIVALS);
    request.hasArrived = true;
    stalls.heardOf(request.firstShard);
    if (request.score != null) {
      request.score.note(isWorthAPosition);
    }
  }

  private void gather(long age, Consumer<Deposits> addition) {
    OpenRequest request = requestOf(age);
    request.deposits = request.deposits == null ? new Deposits() : request.deposits;
    addition.accept(request.deposits);
    if (request.deposits.whole() instanceof ActorMessage.Arrived whole) {
      request.deposits = null;
      arrived(request, whole);
    }
  }

  private void arrived(OpenRequest request, ActorMessage.Arrived arrived) {
    Ticket ticket = arrived.ticket();
    boolean isLongRead = false;
    if (arrived.hasEnded() && request.score != null) {
      noteJourney(request, ticket);
      isLongRead = request.score.length.isLong() && ticket.stays().length <= 1;
    }
    // Without a position, a long traveller would keep all that it reads from others for its whole
    // way.
    noteArrival(request, arrived.hasEnded() && (isLongRead || !ticket.isGuessing()));
    request.wasCutShort = !arrived.hasEnded() && ticket.hopsLeft() == 0;
    if (request.batch != null && arrived.hasEnded() && ticket.mayStand()) {
      if (!request.batch.isLong) {
        stand(request.batch, arrived);
      } else {
        // Whoever saw its writes would have to wait for the batch, and so would a whole host with
        // it.
        request.batch.ended.add(arrived);
      }
      decide(request);
      return;
    } else if (request.batch != null) {
      counters.increment(SchedulerCounter.STRUCK_ON_THE_WAY);
      decide(request);
    }
    for (int shard : arrived.ticket().stays()) {
      outbox.send(shard, new ActorMessage.Leave(request.age));
    }
    scout.begin(request, codec.luggageOf(ticket), arrived.hasEnded());
  }

  private void noteJourney(OpenRequest request, Ticket ticket) {
    JourneyLength length = request.score.length;
    int hops = request.maxHops - ticket.hopsLeft();
    length.ended(hops, nowNanos - request.departedNanos);
    if (length.examines(hops)) {
      List<Loan> journey = codec.luggageOf(ticket);
      if (scout.findsMostAtOnce(request, journey, 0)) {
        counters.increment(SchedulerCounter.WIDE_JOURNEYS);
        length.triedFirst(/* hasManyKeys= */ true);
      } else if (scout.findsMostAtOnce(request, journey, length.leastHops())) {
        counters.increment(SchedulerCounter.WIDE_JOURNEYS);
        length.foundWideOnTheWay();
      }
    }
  }

  private void stand(StandingBatch standing, ActorMessage.Arrived arrived) {
    require(arrived.ticket().mayStand(), "a run that has guessed does not stand");
    OpenRequest request = requestOf(arrived.ticket().age());
    List<Loan> luggage = codec.luggageOf(arrived.ticket());
    long position = arrived.ticket().position();
    counters.increment(SchedulerCounter.STANDS);
    standing.answerCount++;
    if (request.score != null) {
      request.score.room.stood(request, standing.batch.firstPosition(), luggage.size());
      if (request.score.room.hasUncommitted()) {
        uncommitted.add(request.score.room);
      }
    }
    for (Loan loan : luggage) {
      require(
          Stamps.allowRead(loan.written(), position),
          "a run that stands read earlier writes",
          loan);
      noteSource(standing, loan);
    }
    Outcome outcome = arrived.outcome();
    SubmissionReply reply;
    if (outcome == null) {
      require(
          luggage.size() == 1 && luggage.getFirst().handle() == Loan.PEEKED,
          "a request that does not run takes nothing");
      reply =
          RequestRules.replyWithoutRun(
              request.submission(),
              request.fingerprint,
              context.fingerprintKey(),
              luggage.getFirst().stored(),
              standing.batch,
              position);
      require(reply != null, "a request that may run does");
      counters.incrementIf(reply.position() != position, SchedulerCounter.DUPLICATE_REQUESTS);
    } else {
      Submission.Call call = (Submission.Call) request.submission();
      reply = RequestRules.replyOf(call, outcome, standing.batch, position);
      boolean keepsWrites = keepsWrites(outcome) && !call.isRead();
      for (int shard : arrived.ticket().stays()) {
        outbox.send(shard, new ActorMessage.Keep(request.age, keepsWrites, standing.epoch));
        standing.awaitedDigestCount += keepsWrites && standing.batch.digestsWrites() ? 1 : 0;
      }
      if (!call.isRead()) {
        record(standing, request, reply, luggage);
      }
    }
    answer(
        request,
        standing.batch.firstPosition(),
        reply,
        outcome == null ? RequestLog.NONE : outcome.log());
  }

  private void noteSource(StandingBatch standing, Loan loan) {
    standing.sources.add(loan.written(), settledPosition());
  }

  private static boolean keepsWrites(Outcome outcome) {
    return outcome instanceof Outcome.Committed;
  }

  /** Logs the call, and sends its ID's record home. */
  private void record(
      StandingBatch standing, OpenRequest request, SubmissionReply reply, List<Loan> luggage) {
    Submission.Call call = (Submission.Call) request.submission();
    Loan id = luggage.getFirst();
    require(
        id.handle() != Loan.PEEKED && id.stored() == ValueSlot.ABSENT,
        "a call runs only with its unused ID in hand",
        id);
    standing.input.addCall(call, reply, false);
    for (int i = 0; i < luggage.size(); i++) {
      Loan loan = luggage.get(i);
      // It peeks at each entity before it takes it, mostly just before, and one entry then does.
      boolean isTakenNext =
          i + 1 < luggage.size()
              && luggage.get(i + 1).key().equals(loan.key())
              && luggage.get(i + 1).type().number() == loan.type().number();
      if (!isTakenNext || loan.handle() != Loan.PEEKED) {
        standing.input.addKey(loan.type(), loan.key(), loan.handle() != Loan.PEEKED);
      }
    }
    WrittenVersion version =
        RequestRules.leavesRecord(call, reply)
            ? new WrittenVersion(
                reply.position(),
                standing.epoch,
                RequestRules.recordOf(
                    call, request.fingerprint, context.fingerprintKey(), reply, scratch))
            : null;
    outbox.sendToOwner(
        id.key(), new ActorMessage.Returned(id.handle(), false, reply.position(), version));
  }

  private void answer(
      OpenRequest request, long batchPosition, SubmissionReply reply, RequestLog log) {
    counters.increment(SchedulerCounter.TRANSACTIONS);
    byAge.remove(request.age);
    counters.times().add(WaitStage.RESULT, nowNanos - request.admittedNanos, 1);
    if (request.isHeavy) {
      heavyCount--;
    } else {
      window.ran(request.admittedNanos, request.underWayCount, nowNanos);
      stalls.leftWindow(request.admittedNanos);
    }
    answers.add(batchPosition, request, reply, log);
    if (request.score != null) {
      request.score.room.replied(reply == null ? 0 : reply.body().length);
      releaseRoom(request);
    }
  }

  private void noteHeavy(OpenRequest request) {
    if (!request.isHeavy) {
      request.isHeavy = true;
      heavyCount++;
      stalls.leftWindow(request.admittedNanos);
      releaseRoom(request);
    }
  }

  private void queueHeavy(OpenRequest request, ActorMessage.Referred referred) {
    require(request.heavyQueue == null, "a request is referred once", referred);
    noteHeavy(request);
    request.heavyQueue =
        heavyQueues.computeIfAbsent(
            referred.slowHost(), host -> new HeavyQueue(host, outbox, this::handBack, nowNanos));
    ActorMessage.Join join =
        new ActorMessage.Join(
            request.age,
            request.submission(),
            request.fingerprint,
            /* isRouted= */ true,
            referred.moves(),
            /* luggage= */ List.of(),
            referred.needs());
    request.heavyQueue.add(request, join, nowNanos);
  }

  /** Returns when to do so again. */
  private long sweepHeavyQueues() {
    if (nowNanos >= nextHeavySweepNanos) {
      nextHeavySweepNanos = nowNanos + HEAVY_SWEEP_NANOS;
      heavyQueues.values().forEach(queue -> queue.sweep(nowNanos));
      heavyQueues.values().removeIf(HeavyQueue::isEmpty);
    }
    return heavyQueues.isEmpty() ? ActorContext.NEVER : nextHeavySweepNanos;
  }

  private void handBack(OpenRequest heavy) {
    byAge.remove(heavy.age);
    heavyCount--;
    scout.ended(heavy);
    answers.handBack(heavy);
  }

  private void releaseRoom(OpenRequest request) {
    request.score.room.release(request);
    setOutWaiting(request.score.room);
  }

  private void setOutWaiting(WorkflowRoom room) {
    while (room.next() instanceof OpenRequest next) {
      setOut(next);
    }
  }

  /** Returns the next deadline. */
  private long closeOverdueBatches() {
    long nextNanos = ActorContext.NEVER;
    for (StandingBatch standing : placed) {
      if (standing.deadlineNanos <= nowNanos) {
        strikeLatecomers(standing);
      } else if (standing.undecidedCount > 0) {
        nextNanos = Math.min(nextNanos, standing.deadlineNanos);
      }
    }
    placed.removeIf(standing -> standing.undecidedCount == 0);
    return nextNanos;
  }

  /** A latecomer goes on travelling, and is then scouted like any other. */
  private void strikeLatecomers(StandingBatch standing) {
    for (OpenRequest request : standing.members) {
      if (request.batch == standing) {
        counters.increment(SchedulerCounter.STRUCK_AT_DEADLINE);
        decide(request);
      }
    }
  }

  /** The request has stood or is struck. The last such decision closes its batch. */
  private void decide(OpenRequest request) {
    StandingBatch standing = request.batch;
    request.batch = null;
    if (--standing.undecidedCount == 0) {
      standing.ended.forEach(arrived -> stand(standing, arrived));
      reportIfComplete(standing);
    }
  }

  /** Only its owner has an entity's final value, so the digest of a write comes from there. */
  private void reportIfComplete(StandingBatch standing) {
    if (standing.undecidedCount == 0 && standing.awaitedDigestCount == 0) {
      unreported.remove(standing.batch.firstPosition());
      reports.add(standing.input.close(standing.sources, standing.answerCount));
    }
  }

  /**
   * A standing batch's writes go home when they are decided, so the barrier must follow all of
   * that.
   */
  private boolean hasClosedEarlierEpochs() {
    return placed.isEmpty() || placed.getFirst().epoch >= epoch;
  }
}
