package baton.engine.schedule;

import baton.abi.EntityType;
import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.ClientRequest;
import baton.engine.batch.IdRules;
import baton.engine.batch.ReplayInput;
import baton.engine.grid.Grid;
import baton.engine.grid.RoundDelivery;
import baton.engine.grid.RoundExchange;
import baton.engine.pending.PendingIndex;
import baton.engine.run.CrashMarker;
import baton.engine.run.RehearsalLane;
import baton.engine.run.RunAhead;
import baton.engine.run.SpareThreads;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.engine.run.VisitFailure;
import baton.engine.schedule.metrics.SchedulerCounter;
import baton.engine.schedule.metrics.SchedulerCounters;
import baton.engine.schedule.objects.ObjectSlot;
import baton.engine.schedule.objects.OwnedObjects;
import baton.engine.schedule.objects.ParallelEncoder;
import baton.engine.schedule.objects.RequestKeyedClasses;
import baton.engine.schedule.rehearsal.ObjectFetcher;
import baton.engine.schedule.rehearsal.RehearsalRunner;
import baton.engine.settings.Tuning;
import baton.engine.state.Change;
import baton.engine.state.Overlay;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.engine.state.Store;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.program.Program;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * The entry point of this package: runs batches of requests on one worker, in lock step with the
 * schedulers of the other workers. The cluster's code calls {@link #begin} for each batch and
 * {@link #receive} for each packet, and gets a {@link BatchResult} back.
 *
 * <p>It handles no failures. When a packet or a worker is lost, the cluster starts a new generation
 * with a new scheduler, which replays the committed batches from the last snapshot.
 */
public final class BatchScheduler {
  public interface Callbacks extends RehearsalRunner.Background, SpareThreads {
    /**
     * Sends a packet to another worker, never to this one. The packet must arrive exactly once, in
     * any order.
     */
    void send(int worker, byte[] packet);

    /** Runs the work on the thread for replays, and then what it returns on the scheduler's. */
    void runForReplay(Supplier<Runnable> work);

    /** Runs the event on the scheduler's thread after that time, unless it has been discarded. */
    void after(long nanos, Runnable event);

    /** Decides only how much of a batch is run, and never a result. */
    long monotonicNanos();

    /** The batch is within a few rounds of its end: a good moment to open the next. */
    default void closing() {}

    /**
     * Gives the first of this worker's two {@link BatchPart}s of each new batch, so that it can go
     * to the log while the huddles run. It may be empty.
     */
    void planned(Batch batch, byte[] logPart);

    /**
     * Whether this worker's thread also does work for others, such as appending to the log, which a
     * long huddle would delay.
     */
    default boolean servesOthers() {
      return false;
    }

    default void roundEnded() {}

    /** Whether this worker holds so many changes that batches should wait for a snapshot. */
    default boolean needsSnapshot() {
      return false;
    }

    /**
     * Whether it holds so many more that a replay must stop for a snapshot within a batch. That is
     * a last resort, since only a whole batch can be checked against its logged digest.
     */
    default boolean isFullOfChanges() {
      return false;
    }

    /** Where a line goes for each step of a batch, if anywhere. */
    default Optional<Consumer<String>> trace() {
      return Optional.empty();
    }

    /** Where the scheduler's own thread records the request that it is running. */
    default CrashMarker marker() {
      return CrashMarker.NONE;
    }

    default CrashMarker marker(RehearsalLane lane) {
      return CrashMarker.NONE;
    }

    /**
     * Running an uncommitted request threw something unexpected, such as an OutOfMemoryError. The
     * scheduler's state is unusable, and it does nothing more.
     */
    default void failed(VisitFailure failure) {
      throw failure;
    }

    /**
     * A batch or a replay has finished running. A new batch is not yet durable. This may call
     * {@link #begin} and {@link #cut}.
     */
    void settled(BatchResult batchResult);
  }

  private final Tuning tuning;
  private final Program program;
  private final Callbacks callbacks;
  private final Consumer<String> trace;
  private final SchedulerCounters counters = new SchedulerCounters();
  private final Workspace space;
  private final ObjectFetcher fetcher;
  private final Map<RehearsalLane, RehearsalRunner> rehearsalRunners =
      new EnumMap<>(RehearsalLane.class);
  private final RetryQueue retryQueue;
  private final ReservationTurns turns = new ReservationTurns();
  private final BatchRun.Dependencies dependencies = new Dependencies();

  /** Null until {@link #serve} is called. */
  private SubBatchLimit subBatchLimit;

  /** The running batch or else the last, with the position at which the next begins. */
  private Batch batch;

  private long nextPosition;

  // At most one is set.
  private BatchRun run;
  private Replay replay;

  /** Begins the next batch. Null unless that waits for this worker's overdue requests. */
  private Runnable heldBatch;

  private long lastBatchNanos;
  private long countedFetches;
  private long countedCalls;
  private boolean isAdvancing;
  private boolean hasFailed;

  /** {@code fingerprintKey} is a secret that stays the same for as long as the store's records. */
  public BatchScheduler(
      Tuning tuning,
      Program program,
      Placement placement,
      int self,
      Store store,
      long fingerprintKey,
      Callbacks callbacks) {
    this.tuning = tuning;
    this.program = program;
    this.callbacks = callbacks;
    trace = callbacks.trace().orElse(null);
    Grid grid = Grid.of(placement.workerCount(), tuning.maxWorkersWithoutHubs());
    RoundExchange exchange =
        new RoundExchange(grid, self, this::send, reports -> run.summarise(reports));
    RoundOutbox outbox = new RoundOutbox(self, placement, exchange);
    Overlay overlay = new Overlay(store);
    StepExecutor executor = new StepExecutor(program, self);
    RunAhead<ObjectSlot> runAhead = new RunAhead<>(program.entityTypes().size(), ObjectSlot::new);
    ParallelEncoder encoder = new ParallelEncoder(program, executor, callbacks);
    OwnedObjects owned =
        new OwnedObjects(
            overlay, executor, encoder, runAhead, tuning.cacheBytes(), tuning.budgetBytes());
    LoanCache kept = new LoanCache(tuning.loanCacheBytes(), owned::noteCacheHit, counters);
    space =
        new Workspace(
            outbox,
            exchange,
            overlay,
            executor,
            encoder,
            owned,
            kept,
            runAhead,
            new RequestKeyedClasses(),
            new ProcessorSpeed(callbacks.servesOthers() || grid.isHub(self)),
            new ByteWriter(),
            counters,
            fingerprintKey,
            trace != null);
    fetcher =
        new ObjectFetcher(
            self,
            placement,
            exchange,
            executor,
            owned,
            slot -> {
              // It leaves with the next round, which comes before any huddle.
              LoanCache.sendRevocation(outbox, slot);
              counters.increment(SchedulerCounter.LOAN_CACHE_REVOCATIONS);
            });
    for (RehearsalLane lane : RehearsalLane.values()) {
      rehearsalRunners.put(
          lane,
          new RehearsalRunner(
              lane,
              program,
              callbacks.marker(lane),
              fetcher,
              this::runInBackground,
              tuning.budgetBytes(),
              tuning.maxRepeatedTurns()));
    }
    retryQueue =
        new RetryQueue(
            tuning,
            program,
            counters,
            rehearsalRunners.get(RehearsalLane.PLAIN),
            rehearsalRunners.get(RehearsalLane.RESERVING));
  }

  /**
   * Runs logged batches again, as one, from the first position on. Every worker must be given the
   * same batches, and between them all their parts. The result may end early, and then says whether
   * a snapshot must be cut before the rest is replayed.
   */
  public void replay(List<Batch> batches, long firstPosition, long endPosition, ReplayInput input) {
    requireBetweenBatches();
    replay =
        new Replay(
            space,
            program,
            callbacks,
            work -> callbacks.runForReplay(thenAdvance(work)),
            tuning.budgetBytes(),
            batches,
            firstPosition,
            endPosition);
    replay.start(input);
    advance();
  }

  /**
   * Ends the replay.
   *
   * @param first the position, the earliest time, the seed and the limits of what follows
   */
  public void serve(Batch first, int maxSubBatchSize) {
    requireBetweenBatches();
    // Crash markers are used only from here on. A replayed request is committed, so it could not be
    // quarantined anyway.
    space.executor().noteVisitsIn(callbacks.marker());
    callbacks.marker().expectTurns(first.limits().loopTurns());
    batch = first;
    nextPosition = first.firstPosition();
    subBatchLimit = new SubBatchLimit(tuning.firstSubBatchSize(), maxSubBatchSize);
  }

  /** While not allowed, requests that could fill the heap are handed back to their clients. */
  public void allowHeavyRequests(boolean allowed) {
    rehearsalRunners.values().forEach(rehearsalRunner -> rehearsalRunner.allowHeavy(allowed));
  }

  /** Whether requests that were struck are waiting for a batch. */
  public boolean needsBatch() {
    return retryQueue.needsBatch(turns.areFree());
  }

  /**
   * Every worker must begin each batch, with the same time and rules. With one worker, the batch
   * has finished by the time this returns.
   *
   * @param takeFresh gives up to that many requests that this scheduler does not have yet
   */
  public void begin(long timeMillis, IdRules idRules, IntFunction<List<ClientRequest>> takeFresh) {
    requireBetweenBatches();
    Runnable start = () -> start(timeMillis, idRules, takeFresh);
    if (reservingLane().isBusy()
        && reservingLane().fetchCount() > countedFetches
        && space.outbox().workerCount() > 1) {
      hold(start);
    } else {
      start.run();
    }
    advance();
  }

  /**
   * Keeps the batch from getting its order, while this worker fetches objects for overdue requests.
   * Busy objects can be reserved only between batches. So a request that finds its keys one by one
   * would otherwise take a batch for each, while all writers of the earlier ones wait.
   *
   * <p>Requests are started for as long as the last batch took, and the last of them gets as long
   * again to end. So most turns fit one pause and block nobody. The next turn is two batches later,
   * and further pauses of this one are half as long, so batches keep half of the time.
   */
  private void hold(Runnable start) {
    heldBatch = start;
    long nanos = Math.min(lastBatchNanos, 2 * tuning.budgetMillis() * 1_000_000L);
    Runnable lastRequest =
        () -> {
          reservingLane().finishSoon();
          afterHolding(nanos, start);
        };
    if (reservingLane().isFinishing()) {
      lastRequest.run();
    } else {
      afterHolding(nanos, lastRequest);
    }
  }

  private void afterHolding(long nanos, Runnable event) {
    Runnable held = heldBatch;
    callbacks.after(
        nanos,
        () -> {
          if (heldBatch == held && !hasFailed) {
            event.run();
            advance();
          }
        });
  }

  private RehearsalRunner reservingLane() {
    return rehearsalRunners.get(RehearsalLane.RESERVING);
  }

  private void start(long timeMillis, IdRules idRules, IntFunction<List<ClientRequest>> takeFresh) {
    heldBatch = null;
    counters.add(SchedulerCounter.OVERDUE_FETCHES, reservingLane().fetchCount() - countedFetches);
    countedFetches = reservingLane().fetchCount();
    batch =
        turns.isClockHeld()
            ? batch.movedTo(nextPosition, batch.timeMillis(), batch.idRules())
            : batch.movedTo(nextPosition, Math.max(batch.timeMillis(), timeMillis), idRules);
    run =
        new BatchRun(
            dependencies,
            space,
            tuning,
            batch,
            retryQueue.nextSubBatch(nextPosition, subBatchLimit.count(), takeFresh));
    try {
      run.start();
    } catch (VisitFailure failure) {
      fail(failure);
    }
  }

  /** The packet may be for a batch that has not begun here yet. */
  public void receive(byte[] packet) {
    space.exchange().receive(packet);
    advance();
  }

  /**
   * Takes a snapshot between batches, and returns all that changed on this worker since the last
   * one. Another thread may read the list.
   */
  public List<Change> cut() {
    requireBetweenBatches();
    space.owned().flushAndEvictIdle();
    return space.overlay().cut();
  }

  /**
   * Says that the oldest snapshot still in memory has been written to the store, so it can be
   * dropped.
   */
  public void stored() {
    space.overlay().dropOldestCut();
  }

  /** Roughly the size of the next cut, leaving out busy entities that are held decoded. */
  public long uncutBytes() {
    return space.overlay().uncutBytes();
  }

  /** Likewise for all changes that the store does not have yet, cut or not. */
  public long unstoredBytes() {
    return space.overlay().unstoredBytes();
  }

  /** Frees what unfinished transactions have parked. The scheduler cannot be used afterwards. */
  public void discard() {
    if (run != null) {
      run.discard();
    }
    if (replay != null) {
      replay.discard();
    }
    rehearsalRunners.values().forEach(RehearsalRunner::discard);
    heldBatch = null;
    run = null;
    replay = null;
  }

  /** The timers and effects of this worker's entities, as the last batch left them. */
  public PendingIndex pending() {
    return space.owned().pending();
  }

  /** The time of the running batch, or else of the last. Valid after {@link #serve}. */
  public long timeMillis() {
    return batch.timeMillis();
  }

  /** The secret key of the hash in request records. It is the same for the life of the cluster. */
  public long fingerprintKey() {
    return space.fingerprintKey();
  }

  public SchedulerCounters counters() {
    return counters;
  }

  private void advance() {
    if (isAdvancing) {
      return; // A callback has called in again, and the outer loop will carry on.
    }
    isAdvancing = true;
    try {
      while (!hasFailed && advanceOnce()) {}
    } catch (VisitFailure failure) {
      fail(failure);
    }
    isAdvancing = false;
  }

  private void fail(VisitFailure failure) {
    if (replay != null) {
      throw failure;
    } else if (!hasFailed) {
      hasFailed = true;
      callbacks.failed(failure);
    }
  }

  private boolean advanceOnce() {
    if (heldBatch != null && !reservingLane().isBusy()) {
      heldBatch.run();
      return true;
    }
    if (space.exchange().pollAtOnce() instanceof ByteReader message) {
      fetcher.receive(
          message,
          run != null && run.hasOrder(),
          (lane, id, copies) -> rehearsalRunners.get(lane).receive(id, copies));
      return true;
    }
    RoundDelivery delivery = run == null && replay == null ? null : space.exchange().poll();
    if (delivery == null) {
      return false;
    }
    counters.increment(SchedulerCounter.ROUNDS);
    callbacks.roundEnded();
    if (replay != null) {
      if (replay.advance(delivery) instanceof BatchResult batchResult) {
        counters.add(SchedulerCounter.REPLAYS_OVER_BUDGET, replay.hasExceededBudget() ? 1 : 0);
        replay = null;
        settle(batchResult);
      }
    } else if (run.advance(delivery)) {
      BatchResult batchResult = run.commit(retryQueue);
      subBatchLimit.adjust(run.load());
      lastBatchNanos = run.runningNanos();
      run = null;
      fetcher.batchEnded();
      settle(batchResult);
    }
    return true;
  }

  private void settle(BatchResult batchResult) {
    nextPosition = batchResult.endPosition();
    counters.increment(SchedulerCounter.BATCHES);
    counters.add(SchedulerCounter.ENTITY_CALLS, space.executor().callCount() - countedCalls);
    countedCalls = space.executor().callCount();
    callbacks.settled(batchResult);
  }

  private void runInBackground(RehearsalLane lane, Supplier<Runnable> work) {
    callbacks.run(lane, thenAdvance(work));
  }

  /**
   * Work on another thread may end by sending a message to this same worker, for which no packet
   * arrives.
   */
  private Supplier<Runnable> thenAdvance(Supplier<Runnable> work) {
    return () -> {
      try {
        Runnable done = work.get();
        return () -> {
          done.run();
          advance();
        };
      } catch (VisitFailure failure) {
        return () -> fail(failure);
      }
    };
  }

  private void send(int worker, byte[] packet) {
    counters.increment(SchedulerCounter.PACKETS_SENT);
    counters.add(SchedulerCounter.PACKET_BYTES_SENT, packet.length);
    callbacks.send(worker, packet);
  }

  private void requireBetweenBatches() {
    if (heldBatch != null || run != null || replay != null) {
      throw new IllegalStateException("a batch is running");
    }
  }

  private final class Dependencies implements BatchRun.Dependencies {
    @Override
    public void ordered(List<SubBatchHeader> headers, int transactionCount) {
      retryQueue.ordered(headers, transactionCount);
      ReservationTurns.Change change = turns.follow(headers);
      if (change == ReservationTurns.Change.RELEASED) {
        fetcher.releaseAll();
        retryQueue.reservationsReleased();
      } else if (change == ReservationTurns.Change.GRANTED
          && turns.areHeldBy(space.outbox().self())) {
        retryQueue.rehearseOverdue(batch);
      }
    }

    @Override
    public boolean isReserved(ObjectSlot slot) {
      return fetcher.isReserved(slot);
    }

    @Override
    public byte[] inspect(StateKey name) {
      for (EntityType type : program.entityTypes()) {
        if (type.name().equals(name.typeName())) {
          byte[] stored = space.owned().readBeforeBatch(type, name.key());
          return stored == ValueSlot.ABSENT ? null : stored;
        }
      }
      return null;
    }

    @Override
    public void closing() {
      callbacks.closing();
    }

    @Override
    public void planned(byte[] logPart) {
      callbacks.planned(batch, logPart);
    }

    @Override
    public boolean needsSnapshot() {
      return callbacks.needsSnapshot();
    }

    @Override
    public long nanos() {
      return callbacks.monotonicNanos();
    }

    @Override
    public void trace(Supplier<String> line) {
      if (trace != null) {
        trace.accept(line.get());
      }
    }
  }
}
