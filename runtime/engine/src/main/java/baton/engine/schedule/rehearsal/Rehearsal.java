package baton.engine.schedule.rehearsal;

import baton.abi.EntityType;
import baton.engine.batch.Batch;
import baton.engine.batch.Submission;
import baton.engine.run.CrashMarker;
import baton.engine.run.Growth;
import baton.engine.run.ImposedAborts;
import baton.engine.run.RunAhead;
import baton.engine.run.SlotTable;
import baton.engine.run.StepExecutor;
import baton.engine.schedule.objects.ObjectSlot;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.Outcome;
import baton.steps.Runner;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.List;

/**
 * A speculative run of some calls, one after another, on private copies of their objects. It
 * suspends whenever it needs an object that has not been fetched, and records what each call read
 * and wrote so that a batch can validate it. One thread at a time may use it, and only one thread
 * may ever call {@link #advance}.
 */
final class Rehearsal {
  /** Keys are seldom more than a few references deep, so each of the first misses runs ahead. */
  private static final int EAGER_MISSES = 4;

  /** What a run ahead may do beyond twice the work of the real run so far. */
  private static final long RUN_AHEAD_TURNS = 1_000_000;

  /** Others wait for the objects that are reserved, so no further call starts after this many. */
  private static final int MAX_FETCHES_BEFORE_A_CALL = 1_000;

  private final Program program;
  private final CrashMarker marker;
  private final Batch batch;
  private final List<Submission.Call> calls;
  private final long maxTurns;
  private final List<RehearsalResult> results = new ArrayList<>();
  private final SlotTable<ObjectSlot> copies = new SlotTable<>();
  private final List<ObjectSlot> arrived = new ArrayList<>();

  /** The copies that may have been fetched on a wrong guess. */
  private final List<ObjectSlot> guesses = new ArrayList<>();

  private StepExecutor executor;
  private long sizeBytes;
  private long allocatedBytes;
  private long largestCopyBytes;
  private long roomBytes;
  private int fetchCount;
  private long spentTurns;
  private boolean allowsHeavy;
  private boolean isOutOfTime;

  /** Whether a call needed more memory than it was allowed, and so has no result. */
  private boolean isStopped;

  /** The call in progress, or null. */
  private Run run;

  /**
   * The calls take themselves for the first of that batch. No further call starts after {@code
   * maxTurns}, since others wait for the objects and the clock.
   */
  Rehearsal(
      Program program,
      CrashMarker marker,
      Batch batch,
      List<Submission.Call> calls,
      long maxTurns) {
    this.maxTurns = maxTurns;
    this.marker = marker;
    this.program = program;
    this.batch = batch;
    this.calls = calls;
  }

  /** For the first calls, in order. */
  List<RehearsalResult> results() {
    return results;
  }

  /** The result of the call in progress, if it is given up because its objects do not fit. */
  RehearsalResult givenUp() {
    return RehearsalResult.oversized(roomBytes).assuming(run.readTimeMillis(), run.readPosition());
  }

  /** Roughly the memory that it holds. */
  long sizeBytes() {
    return sizeBytes;
  }

  /**
   * The part of {@link #sizeBytes} that a request's own limits do not bound: all but its
   * allocations and its largest object.
   */
  long unlimitedBytes() {
    return sizeBytes - allocatedBytes - largestCopyBytes;
  }

  /** The loop turns of all its calls so far. */
  long spentTurns() {
    return spentTurns;
  }

  /** Whether the call in progress finds its keys one by one. */
  boolean followsAChain() {
    return run != null && run.missCount > EAGER_MISSES;
  }

  boolean isInACall() {
    return run != null;
  }

  /**
   * Whether the call in progress cannot go on: the object of its last miss was too large to be sent
   * or decoded, or it has stored too much.
   */
  boolean lacksWhatItAskedFor() {
    return run != null && run.lacksTarget;
  }

  void supply(ObjectSlot copy) {
    arrived.add(copy);
    sizeBytes += copy.memoryBytes();
    largestCopyBytes = Math.max(largestCopyBytes, copy.memoryBytes());
  }

  /**
   * Runs until it lacks an object, and returns the names to fetch, with that object's first.
   * Returns none if it has ended, or cannot go on. Once it is out of time, no further call starts.
   */
  List<ObjectSlot> advance(
      RunAhead<ObjectSlot> runAhead, long maxBytes, boolean allowsHeavy, boolean isOutOfTime) {
    this.isOutOfTime = isOutOfTime;
    this.allowsHeavy = allowsHeavy;
    roomBytes = maxBytes;
    if (executor == null) {
      executor = newExecutor();
    }
    for (ObjectSlot copy : arrived) {
      copies.add(copy);
      runAhead.offerSample(copy.type, copy.storedOrNull());
    }
    guesses.addAll(arrived);
    arrived.clear();
    while (run != null || (!isStopped && mayStartAnother(maxBytes))) {
      if (run == null) {
        run = new Run(calls.get(results.size()));
      }
      if (!run.proceed()) {
        fetchCount++;
        makeRoom();
        return run.lacksTarget ? List.of() : run.wanted(runAhead);
      }
      run = null;
    }
    // Its decoded objects and buffers may be many times the size of its results.
    copies.clear();
    guesses.clear();
    executor = null;
    return List.of();
  }

  /** Frees what a call that has not ended has parked. Only on the thread that advances it. */
  void discard() {
    if (run != null) {
      run.parking.clear();
    }
  }

  /** Returns whether it fits. A request must not be given up for objects that it has not used. */
  private boolean makeRoom() {
    if (unlimitedBytes() > roomBytes) {
      for (ObjectSlot copy : guesses) {
        if (copy.lastUser() == ObjectSlot.NOBODY) {
          copies.remove(copy.type, copy.key);
          sizeBytes -= copy.memoryBytes();
        }
      }
      guesses.clear();
    }
    return unlimitedBytes() <= roomBytes;
  }

  private StepExecutor newExecutor() {
    StepExecutor fresh = new StepExecutor(program, 0);
    fresh.noteVisitsIn(marker);
    return fresh;
  }

  private boolean mayStartAnother(long maxBytes) {
    return results.isEmpty()
        || (results.size() < calls.size()
            && !isOutOfTime
            && spentTurns < maxTurns
            && fetchCount < MAX_FETCHES_BEFORE_A_CALL
            && sizeBytes < maxBytes / 2);
  }

  /** One call, which waits at each missing object and then carries on from there. */
  private final class Run implements StepExecutor.Scope<ObjectSlot> {
    private final Submission.Call call;
    private final int number = results.size();
    private final Facts facts = batch.factsAt(batch.firstPosition() + number);
    private final Runner.Parking parking = executor.newParking();
    private final List<ObjectSlot> touched = new ArrayList<>();
    private Growth growth = newGrowth();
    private Outcome.Call waiting;
    private boolean lacksTarget;
    private boolean isOutgrown;
    private boolean hasReadTime;
    private boolean hasReadPosition;
    private long turns;
    private long walkedBytes;
    private int missCount;
    private int touchedAtLastMiss;

    Run(Submission.Call call) {
      this.call = call;
    }

    private Growth newGrowth() {
      return new Growth(executor, ImposedAborts.maxGrownBytes(facts, roomBytes));
    }

    /** Returns whether it has ended. */
    boolean proceed() {
      lacksTarget = waiting != null && copies.find(waiting.type(), waiting.key()) == null;
      if (lacksTarget) {
        return false;
      }
      Outcome outcome =
          waiting == null
              ? executor.start(this, parking, facts, call)
              : executor.resume(this, parking, facts, waiting.message());
      countDecoded();
      if (isStopped) {
        parking.clear();
        return true;
      }
      Runner.Usage usage = executor.usage();
      hasReadTime |= usage.readTime();
      spentTurns += Math.max(0, usage.turns() - turns);
      turns = usage.turns();
      walkedBytes += usage.walkedBytes();
      if (isOutgrown) {
        lacksTarget = true;
        return false;
      }
      if (maxWalkedBytes(facts) < 0) {
        RehearsalResult imposed =
            RehearsalResult.searchedTooMuch(ImposedAborts.maxWalkedBytes(facts, roomBytes));
        finish(imposed.outcome());
        results.set(number, imposed.assuming(readTimeMillis(), readPosition()));
        return true;
      }
      if (outcome instanceof Outcome.Call next) {
        waiting = next;
        sizeBytes += usage.allocatedBytes();
        allocatedBytes += usage.allocatedBytes();
        lacksTarget = copies.find(next.type(), next.key()) != null; // There was no room for it.
        return false;
      }
      if (waiting != null && executor.needsOneStack(outcome)) {
        rewind();
        return proceed();
      }
      finish(outcome);
      return true;
    }

    /** Goes back to the start. All its objects are here now, so it will not wait again. */
    private void rewind() {
      parking.clear();
      guesses.removeIf(copy -> copy.lastUser() != ObjectSlot.NOBODY);
      for (ObjectSlot copy : touched) {
        sizeBytes -= copy.memoryBytes();
        copy.load(copy.storedOrNull());
        sizeBytes += copy.memoryBytes();
        copy.endBatch();
      }
      touched.clear();
      growth = newGrowth();
      walkedBytes = 0;
      executor.undo().clear();
      waiting = null;
    }

    /**
     * The objects to fetch: the missing one, and those that running ahead predicts. Running ahead
     * repeats the whole call, so it is done ever more rarely unless the last time found a good
     * share of the objects that the call has used.
     */
    List<ObjectSlot> wanted(RunAhead<ObjectSlot> runAhead) {
      List<ObjectSlot> wanted =
          new ArrayList<>(List.of(new ObjectSlot(waiting.type(), waiting.key())));
      boolean hasPaid = touched.size() - touchedAtLastMiss > EAGER_MISSES + touched.size() / 8;
      touchedAtLastMiss = touched.size();
      if (++missCount <= EAGER_MISSES || Integer.bitCount(missCount) == 1 || hasPaid) {
        Limits full = batch.limits();
        Limits limits = full.withLoopTurns(Math.min(full.loopTurns(), 2 * turns + RUN_AHEAD_TURNS));
        new RunAheadScope(runAhead).run(batch.factsAt(-1L - missCount, limits), call);
        runAhead.finish(
            (type, key, _) -> {
              if (!wanted.getFirst().hasName(type, key) && copies.find(type, key) == null) {
                wanted.add(new ObjectSlot(type, key));
              }
            });
      }
      return wanted;
    }

    @Override
    public ObjectSlot enter(EntityType type, String key, boolean creates) {
      ObjectSlot copy = copies.find(type, key);
      if (copy != null && copy.lastUser() != number) {
        copy.use(number);
        if (countDecoded() && !makeRoom()) {
          return null;
        }
        touched.add(copy);
      }
      growth.entered(copy);
      return copy;
    }

    @Override
    public void returnedTo(ObjectSlot slot) {
      growth.entered(slot);
    }

    @Override
    public boolean isOutgrown() {
      isOutgrown = growth.isOverLimit();
      return isOutgrown;
    }

    @Override
    public long maxWalkedBytes(Facts ofVisit) {
      return ImposedAborts.maxWalkedBytes(ofVisit, roomBytes) - walkedBytes;
    }

    /** Returns whether the last object that it came to has grown by being decoded. */
    private boolean countDecoded() {
      long bytes = executor.takeDecodedBytes();
      if (bytes > 0) {
        sizeBytes += bytes;
        largestCopyBytes = Math.max(largestCopyBytes, touched.getLast().memoryBytes());
      }
      return bytes > 0;
    }

    @Override
    public void wrote(ObjectSlot slot, int fromMark, int toMark) {
      slot.setChanged(true);
    }

    @Override
    public boolean allowsHeavy() {
      isStopped |= !allowsHeavy;
      return allowsHeavy;
    }

    @Override
    public long position(Facts provisional) {
      hasReadPosition = true;
      return provisional.position();
    }

    /** The ID of an effect has the time as well as the position. */
    private long readTimeMillis() {
      return hasReadTime || hasReadPosition ? facts.timeMillis() : RehearsalResult.ANY_TIME;
    }

    private long readPosition() {
      return hasReadPosition ? facts.position() : RehearsalResult.ANY_POSITION;
    }

    private void finish(Outcome outcome) {
      boolean hasCommitted = outcome instanceof Outcome.Committed;
      if (!hasCommitted && !(outcome instanceof Outcome.Aborted)) {
        throw new IllegalStateException("a rehearsal cannot go on elsewhere: " + outcome);
      }
      parking.clear();
      List<RehearsalResult.Access> accesses = new ArrayList<>(touched.size());
      for (ObjectSlot copy : touched) {
        byte[] before = copy.storedOrNull();
        byte[] after = null;
        if (copy.isChanged() && hasCommitted && !call.isRead()) {
          copy.keepWrites();
          after = executor.encode(copy);
        } else if (copy.isChanged()) {
          copy.load(before);
        }
        copy.setChanged(false);
        accesses.add(new RehearsalResult.Access(copy.type, copy.key, before, after));
      }
      executor.undo().clear();
      results.add(
          new RehearsalResult(outcome, accesses, turns, readTimeMillis(), readPosition(), false));
      sizeBytes += results.getLast().sizeBytes();
    }
  }

  /** The objects as they were before the call in progress, and stand-ins for the rest. */
  private final class RunAheadScope implements StepExecutor.Scope<ObjectSlot> {
    private final RunAhead<ObjectSlot> runAhead;
    private final SlotTable<ObjectSlot> scratch = new SlotTable<>();
    private long decodedBytes;

    /**
     * A separate executor, since the real run's undo log would keep in memory all that this run
     * allocates.
     */
    private final StepExecutor guesser = newExecutor();

    RunAheadScope(RunAhead<ObjectSlot> runAhead) {
      this.runAhead = runAhead;
    }

    void run(Facts facts, Submission.Call call) {
      guesser.runWhole(this, facts, call);
    }

    /** This also bounds the copies that it stores. */
    @Override
    public long maxWalkedBytes(Facts facts) {
      return 2 * roomBytes + facts.limits().loopTurns();
    }

    @Override
    public ObjectSlot enter(EntityType type, String key, boolean creates) {
      ObjectSlot copy = copies.find(type, key);
      decodedBytes += guesser.takeDecodedBytes();
      return copy == null || (decodedBytes > roomBytes / 2 && scratch.find(type, key) == null)
          ? runAhead.standIn(type, key, creates, scratch.size(), guesser)
          : scratch.findOrAdd(type, key, (_, _) -> ObjectSlot.of(type, key, copy.storedOrNull()));
    }

    @Override
    public boolean allowsHeavy() {
      return allowsHeavy;
    }

    @Override
    public long position(Facts provisional) {
      return run.facts.position();
    }

    @Override
    public void wrote(ObjectSlot slot, int fromMark, int toMark) {}
  }
}
