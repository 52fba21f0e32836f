package baton.engine.schedule;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.ClientRequest;
import baton.engine.batch.RequestAnswer;
import baton.engine.grid.RoundCounts;
import baton.engine.grid.RoundDelivery;
import baton.engine.grid.RoundExchange;
import baton.engine.schedule.metrics.SchedulerCounter;
import baton.engine.schedule.metrics.SchedulerCounters;
import baton.engine.schedule.objects.ObjectSlot;
import baton.engine.schedule.plan.BatchOrder;
import baton.engine.schedule.plan.ConflictReport;
import baton.engine.schedule.plan.Plan;
import baton.engine.schedule.plan.Planner;
import baton.engine.schedule.plan.Strike;
import baton.engine.settings.Tuning;
import baton.engine.state.StateKey;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The state machine that runs one batch on one worker. Each time a round of messages is complete,
 * {@link #advance} hands them to the classes that deal with them, takes the step that {@link
 * BatchPhase} lists, and starts the next round. When the last round is over, {@link #commit}
 * applies the batch to this worker's state in memory.
 */
final class BatchRun {
  /**
   * What a batch needs from its {@link BatchScheduler}, which holds the state that outlives a
   * batch.
   */
  interface Dependencies {
    /** Called once every worker's header has arrived, and before any object is touched. */
    void ordered(List<SubBatchHeader> headers, int transactionCount);

    boolean isReserved(ObjectSlot slot);

    /** Its stored form, or null if there is no such entity. */
    byte[] inspect(StateKey name);

    /** The batch is within a few rounds of its end. */
    void closing();

    /** See {@link BatchScheduler.Callbacks#planned}. */
    void planned(byte[] logPart);

    boolean needsSnapshot();

    long nanos();

    /** Does nothing unless a trace is wanted. */
    void trace(Supplier<String> line);
  }

  // The flags of a round's counts.
  private static final int OUT_OF_TIME = 1;
  private static final int HAS_ASSUMED = 2;
  private static final int NEEDS_SNAPSHOT = 4;
  private static final int HAS_WAITED_LONG = 8;
  private static final int IS_SHORT_OF_MEMORY = 16;

  /**
   * A transaction that follows a chain of references and is stopped early must be rehearsed, with
   * one fetch over the network for each link. That is slow, so hopping is stopped early only if at
   * most this many continuations are under way.
   */
  private static final int MAX_CHAINS_CUT_SHORT = 64;

  private final Dependencies dependencies;
  private final Workspace space;
  private final Tuning tuning;
  private final Batch batch;
  private final SubBatch subBatch;
  private final RoundOutbox outbox;
  private final RoundExchange exchange;
  private final SchedulerCounters counters;
  private final Budget budget;
  private final BatchPart.Writer log;
  private final Reconnaissance reconnaissance;
  private final WriteBacks writeBacks;
  private final Loans loans;

  // These exist once the batch has its order.
  private BatchOrder order;
  private RequestDeduplicator deduplicator;
  private Lender lender;
  private Huddle huddle;

  private Plan plan;
  private BatchPhase phase = BatchPhase.ORDER;
  private RoundCounts lastWriteBack;
  private Outcomes outcomes;
  private int roundCount;
  private int noRoomCount;
  private long hoppingNanos;
  private long lapNanos;
  private long orderedNanos;
  private long wantedEndPosition;

  BatchRun(
      Dependencies dependencies, Workspace space, Tuning tuning, Batch batch, SubBatch subBatch) {
    this.dependencies = dependencies;
    this.space = space;
    this.tuning = tuning;
    this.batch = batch;
    this.subBatch = subBatch;
    outbox = space.outbox();
    exchange = space.exchange();
    counters = space.counters();
    budget = new Budget(dependencies::nanos, tuning.budgetBytes(), outbox.workerCount());
    log = new BatchPart.Writer(space.logBuffer(), batch.firstPosition());
    reconnaissance =
        new Reconnaissance(
            outbox,
            space.executor(),
            space.owned(),
            space.runAhead(),
            space.requestKeyedClasses(),
            budget,
            counters,
            batch,
            tuning.budgetWithin(batch.limits()));
    writeBacks = new WriteBacks(space.executor(), space.owned());
    loans = new Loans(space.executor(), space.kept());
  }

  void start() {
    lapNanos = dependencies.nanos();
    subBatch.header().writeTo(exchange.toSummariser(), outbox.self());
    budget.startClock(hopNanos());
    subBatch.start(outbox, reconnaissance, space.fingerprintKey());
    space.speed().started(subBatch.size(), dependencies.nanos() - lapNanos);
    endHop(SchedulerCounter.START_NANOS);
  }

  /**
   * Combines the workers' reports for this round: into the plan in the PLAN phase, and otherwise by
   * concatenation. Each worker at which the grid gathers reports calls this.
   */
  ByteWriter summarise(List<ByteReader> reports) {
    if (phase == BatchPhase.PLAN) {
      lap(phase.waiting());
      ByteWriter encoded = Planner.plan(order, reports).encode();
      lap(SchedulerCounter.PLAN_NANOS);
      return encoded;
    }
    ByteWriter joined = new ByteWriter();
    reports.forEach(in -> joined.writeRaw(in.array(), in.position(), in.remaining()));
    return joined;
  }

  /** Takes the step that follows a round. Returns whether the batch can now be committed. */
  boolean advance(RoundDelivery delivery) {
    lap(phase.waiting());
    roundCount++;
    dependencies.trace(() -> "round %d ends %s".formatted(roundCount, phase));
    if (phase == BatchPhase.ORDER) {
      order(delivery.summary());
    }
    for (ByteReader in : delivery.messages()) {
      while (in.hasMore()) {
        receive(in);
      }
    }
    lender.finishReceiving();
    RoundCounts roundCounts = delivery.roundCounts();
    phase =
        switch (phase) {
          case ORDER -> {
            deduplicator.judge(dependencies::inspect);
            budget.renewMemory();
            yield afterHop(roundCounts);
          }
          case HOP -> afterHop(roundCounts);
          case RUN_AHEAD ->
              roundCounts.count() == 0
                  ? report()
                  : hop(Reconnaissance.Mode.LAST_RUN_AHEAD, BatchPhase.LAST_CLAIMS);
          case LAST_CLAIMS -> report();
          case PLAN -> lend(Plan.readFrom(delivery.summary(), order.size()));
          case HUDDLE -> runHuddle();
          case WRITE_BACK, REWRITE -> {
            lastWriteBack = roundCounts;
            lap(SchedulerCounter.COMMIT_NANOS);
            yield phase == BatchPhase.WRITE_BACK && roundCounts.has(HAS_ASSUMED)
                ? verify()
                : BatchPhase.ENDED;
          }
          case VERDICT ->
              delivery.broadcasts().isEmpty() ? BatchPhase.ENDED : strike(delivery.broadcasts());
          case ENDED -> throw new IllegalStateException("a round came after the end of its batch");
        };
    return phase == BatchPhase.ENDED;
  }

  /** Valid once the batch has been committed. */
  SubBatchLimit.Load load() {
    return new SubBatchLimit.Load(
        subBatch.requestCount(),
        noRoomCount,
        lastWriteBack.peak(),
        lastWriteBack.has(IS_SHORT_OF_MEMORY));
  }

  boolean hasOrder() {
    return order != null;
  }

  /** For how long it has run since it got its order. */
  long runningNanos() {
    return lapNanos - orderedNanos;
  }

  /**
   * Makes the batch's effects this worker's state, and hands the struck requests to the retry
   * queue.
   */
  BatchResult commit(RetryQueue retryQueue) {
    reconnaissance.commit(order, plan);
    space.kept().endBatch();
    writeBacks.commit();
    deduplicator.commit(plan);
    space.owned().commit(counters);
    long nanos = dependencies.nanos();
    List<RequestAnswer> answers = new ArrayList<>(subBatch.size());
    List<SubBatch.Struck> struck = new ArrayList<>();
    subBatch.finish(
        outbox.self(),
        order,
        plan,
        log,
        (attempt, reply) -> {
          if (attempt.request() instanceof SharedRead shared) {
            SharedRead.forEachIn(shared, read -> answers.add(new RequestAnswer(read, reply)));
          } else {
            answers.add(new RequestAnswer(attempt.request(), reply));
          }
          if (attempt.history() instanceof Attempt.History history) {
            counters.noteDeferredAnswer(history.attempts() + 1, nanos - history.firstStruckNanos());
          }
        },
        struck::add);
    struck.forEach(
        each ->
            dependencies.trace(
                () ->
                    "defers %s (%s)"
                        .formatted(each.attempt().request().submission().name(), each.strike())));
    noRoomCount = (int) struck.stream().filter(each -> each.strike() == Strike.NO_ROOM).count();
    List<ClientRequest> returned = retryQueue.takeBack(struck, batch, nanos);
    retryQueue.takeOversized().forEach(request -> answers.add(new RequestAnswer(request, null)));
    // Even an empty batch takes a position, so that a position names one batch.
    long usedEnd = batch.firstPosition() + Math.max(1, order.size());
    long endPosition = Math.max(usedEnd, wantedEndPosition);
    BatchResult.Totals totals =
        new BatchResult.Totals(
            lastWriteBack.digest(),
            roundCount,
            lastWriteBack.count(),
            lastWriteBack.has(NEEDS_SNAPSHOT),
            endPosition - usedEnd);
    BatchResult batchResult =
        new BatchResult(
            batch,
            endPosition,
            answers,
            returned,
            log.takePart(),
            outcomes.logs(),
            totals,
            List.of());
    lap(SchedulerCounter.COMMIT_NANOS);
    return batchResult;
  }

  void discard() {
    reconnaissance.discard();
  }

  private void order(ByteReader summary) {
    List<SubBatchHeader> headers = SubBatchHeader.readAll(summary, outbox.workerCount());
    int firstWorker =
        Math.floorMod(HashCommon.murmurHash3(batch.firstPosition()), outbox.workerCount());
    order =
        new BatchOrder(
            headers.stream().map(SubBatchHeader::counts).toArray(int[][]::new), firstWorker);
    orderedNanos = lapNanos;
    wantedEndPosition = headers.stream().mapToLong(SubBatchHeader::nextPosition).max().orElse(0);
    dependencies.ordered(headers, order.size());
    Predicate<ObjectSlot> isReserved = dependencies::isReserved;
    outcomes = new Outcomes(outbox, order, batch);
    deduplicator = new RequestDeduplicator(outbox, order, batch, space.overlay(), budget, counters);
    lender =
        new Lender(
            outbox,
            order,
            space.executor(),
            space.owned(),
            isReserved,
            budget,
            counters,
            tuning.loanCacheBytes() > 0);
    huddle =
        new Huddle(
            outbox,
            order,
            space.executor(),
            space.owned(),
            space.kept(),
            loans,
            space.runAhead(),
            isReserved,
            budget,
            counters,
            log,
            outcomes);
  }

  private void receive(ByteReader in) {
    switch (MessageKind.readFrom(in)) {
      case QUESTION -> deduplicator.receiveQuestion(in);
      case OUTCOME -> deduplicator.receiveOutcome(in);
      case HOP -> reconnaissance.receiveHop(in, order);
      case CLAIM -> lender.receiveClaim(in);
      case RELEASE -> lender.receiveRelease(in);
      case CALL -> huddle.receiveCall(in);
      case LOAN -> loans.receive(in);
      case REVOCATION -> space.kept().receiveRevocation(in, space.executor());
      case WRITE_BACK -> writeBacks.receiveWriteBack(in);
      case ASSUMPTION -> writeBacks.receiveAssumption(in);
      case RESULT -> subBatch.receiveResult(in, order, batch);
      case ANSWER -> subBatch.receiveAnswer(in);
      case STRIKE -> subBatch.receiveStrike(in);
    }
  }

  /**
   * Decides whether continuations hop again or run ahead. A further hop costs every worker a round,
   * so it is taken only while many transactions gain from it.
   */
  private BatchPhase afterHop(RoundCounts roundCounts) {
    if (roundCounts.count() == 0) {
      return report();
    }
    boolean isWorthIt =
        roundCount < tuning.minHops()
            || 100 * roundCounts.subcount() >= (long) tuning.hoppingPercent() * order.size();
    boolean holdsUpOthers =
        roundCounts.has(HAS_WAITED_LONG) && roundCounts.count() <= MAX_CHAINS_CUT_SHORT;
    return isWorthIt
            && !holdsUpOthers
            && roundCount < tuning.maxHops()
            && !roundCounts.has(OUT_OF_TIME)
        ? hop(Reconnaissance.Mode.HOP, BatchPhase.HOP)
        : hop(Reconnaissance.Mode.RUN_AHEAD, BatchPhase.RUN_AHEAD);
  }

  private BatchPhase hop(Reconnaissance.Mode mode, BatchPhase next) {
    budget.startClock(hopNanos());
    reconnaissance.runArrivals(mode, order);
    endHop(SchedulerCounter.HOP_NANOS);
    return next;
  }

  private void endHop(SchedulerCounter timer) {
    budget.stopClock();
    hoppingNanos += lap(timer);
    budget.noteUse(hoppingNanos, 2 * hopNanos());
    if (roundCount >= tuning.usualHops()
        && order != null
        && lapNanos - orderedNanos - hoppingNanos > tuning.hopWaitMillis() * 1_000_000L) {
      reconnaissance.hopOnlyForChains();
    }
    outbox.finishRound(
        reconnaissance.takeRoundCounts(
            (hoppingNanos > 2 * hopNanos() ? OUT_OF_TIME : 0)
                | (hasWaitedTooLong() ? HAS_WAITED_LONG : 0)));
  }

  /**
   * Where rounds are slow, a few long chains must not hold up everybody else for all their hops.
   */
  private boolean hasWaitedTooLong() {
    return order != null && lapNanos - orderedNanos > 4 * hopNanos();
  }

  private long hopNanos() {
    return tuning.budgetMillis() * 500_000L;
  }

  private BatchPhase report() {
    ConflictReport report = new ConflictReport(exchange.toSummariser(), outbox.self());
    if (tuning.offersToHost()) {
      report.offer(outbox.self(), space.speed().nanosPerRequest(), tuning.budgetBytes());
    }
    reconnaissance.report(report, order);
    deduplicator.report(report);
    lender.report(report);
    subBatch.reportWeights(report, order, outbox.self());
    lap(SchedulerCounter.REPORT_NANOS);
    outbox.finishRound(reconnaissance.takeRoundCounts(0));
    return BatchPhase.PLAN;
  }

  private BatchPhase lend(Plan agreed) {
    plan = agreed;
    for (int index = 0; index < subBatch.size() && space.isTracing(); index++) {
      int transaction = order.numberOf(outbox.self(), index);
      String name = subBatch.submissionAt(index).name();
      dependencies.trace(
          () -> "%s is number %d, and %s".formatted(name, transaction, plan.describe(transaction)));
    }
    dependencies.closing();
    reconnaissance.undoAllThatDoNotStand(plan);
    budget.renewMemory();
    lender.lend(plan, log);
    subBatch.followPlan(outbox, order, plan, log);
    reconnaissance.sendOutcomes(outcomes, order, plan);
    lap(SchedulerCounter.LEND_NANOS);
    if (!plan.hasHuddles()) {
      dependencies.planned(log.takePart());
      return writeBack();
    }
    outbox.finishRound(RoundCounts.ZERO);
    return BatchPhase.HUDDLE;
  }

  /**
   * Runs this worker's huddle. The first part of the log is handed over only now, so that sending
   * it does not delay the loans that the hosts are waiting for.
   */
  private BatchPhase runHuddle() {
    huddle.logLikelyKeys();
    dependencies.planned(log.takePart());
    budget.renewMemory();
    huddle.run(batch, tuning);
    return writeBack();
  }

  private BatchPhase writeBack() {
    huddle.writeBack(space.encoder());
    space.kept().releaseIdle(outbox);
    return sendTotals(BatchPhase.WRITE_BACK);
  }

  private BatchPhase sendTotals(BatchPhase next) {
    int flags =
        (huddle.hasAssumed() ? HAS_ASSUMED : 0)
            | (budget.isShortOfMemory() ? IS_SHORT_OF_MEMORY : 0)
            | (dependencies.needsSnapshot() ? NEEDS_SNAPSHOT : 0);
    lap(SchedulerCounter.HUDDLE_NANOS);
    outbox.finishRound(
        new RoundCounts(budget.totalBytes(), 0, flags, budget.peakPercent(), outcomes.digest()));
    return next;
  }

  private BatchPhase verify() {
    writeBacks.verify(
        plan, dependencies::isReserved, wrong -> exchange.toEveryone().writeUnsigned(wrong));
    lap(SchedulerCounter.COMMIT_NANOS);
    outbox.finishRound(RoundCounts.ZERO);
    return BatchPhase.VERDICT;
  }

  /**
   * Undoes the transactions that the owners found to have wrongly assumed a key absent, and those
   * after them in their huddles. That only removes effects, so the rest need no second check.
   */
  private BatchPhase strike(List<ByteReader> verdicts) {
    IntSortedSet wrong = new IntRBTreeSet();
    for (ByteReader in : verdicts) {
      while (in.hasMore()) {
        wrong.add((int) in.readUnsigned());
      }
    }
    IntSet overruled = new IntOpenHashSet();
    IntSet struckHosts = new IntOpenHashSet();
    for (int transaction : wrong) {
      if (plan.stands(transaction)) {
        plan.overrule(transaction);
        overruled.add(transaction);
      } else if (plan.isHuddled(transaction)) {
        struckHosts.add(plan.hostOf(transaction));
        plan.strikeRestOfHuddle(transaction);
      }
    }
    reconnaissance.undoAllThatDoNotStand(plan);
    reconnaissance.takeBackOutcomes(outcomes, order, overruled);
    writeBacks.forgetFrom(struckHosts);
    if (struckHosts.contains(outbox.self())) {
      huddle.strikeFromFirstOf(wrong);
      huddle.writeBack(space.encoder());
    }
    return sendTotals(BatchPhase.REWRITE);
  }

  /** Charges the time since the last lap to that counter, and returns it. */
  private long lap(SchedulerCounter timer) {
    long before = lapNanos;
    lapNanos = dependencies.nanos();
    counters.add(timer, lapNanos - before);
    return lapNanos - before;
  }
}
