package baton.engine.run;

import baton.Entity;
import baton.abi.Cell;
import baton.abi.EntityType;
import baton.engine.batch.Submission;
import baton.steps.Facts;
import baton.steps.Host;
import baton.steps.Outcome;
import baton.steps.Runner;
import baton.steps.Undo;
import baton.steps.bytes.ByteReader;
import baton.steps.program.Program;
import java.util.List;

/**
 * A scheduler's one way to run compiled application code. The caller supplies a {@link Scope},
 * which decides what happens when the transaction needs an object and is told of each write.
 */
public final class StepExecutor {
  /** The objects that one run can reach. */
  public interface Scope<S extends ValueSlot> {
    /** Returns a slot that has a value, or null to make the transaction go on elsewhere. */
    S enter(EntityType type, String key, boolean creates);

    /** The entries of the undo log between the two savepoints are changes to that slot. */
    void wrote(S slot, int fromSavepoint, int toSavepoint);

    /** The transaction goes on in a slot that it entered before, maybe in an earlier visit. */
    default void returnedTo(S slot) {}

    /** See {@link Host#isUnderBudget}. */
    default boolean isUnderBudget() {
      return false;
    }

    /** See {@link Host#maxWalkedBytes}. */
    default long maxWalkedBytes(Facts facts) {
      return isUnderBudget() ? facts.limits().allocatedBytes() : Long.MAX_VALUE;
    }

    /** See {@link Host#isOutgrown}. */
    default boolean isOutgrown() {
      return false;
    }

    /**
     * If so, {@link #returnedTo} and {@link #isOutgrown} are not called, which saves a dozen calls.
     */
    default boolean ignoresGrowth() {
      return false;
    }

    /** See {@link Host#sendsCallTo}. */
    default boolean sendsCallTo(EntityType type, String key) {
      return true;
    }

    /** See {@link Host#allowsHeavy}. */
    default boolean allowsHeavy() {
      return true;
    }

    /** See {@link Host#guardsHeap}. */
    default boolean guardsHeap() {
      return false;
    }

    /** See {@link Host#position}. */
    default long position(Facts facts) {
      return facts.position();
    }
  }

  private final List<EntityType> types;
  private final boolean isTracing;
  private final Runner runner;
  private final Undo undo;
  private final Runner.Parking emptyParking;
  private Scope<ValueSlot> scope;
  private boolean ignoresGrowth;
  private ValueSlot current;
  private int fromSavepoint;
  private CrashMarker marker = CrashMarker.NONE;

  // Of the visit in progress, or else the last.
  private String requestId;
  private String workflow;

  private boolean isVisiting;
  private long decodedBytes;

  /** The worker's number is the address to which answers for frames parked here come back. */
  public StepExecutor(Program program, int worker) {
    types = program.entityTypes();
    isTracing = program.isTracing();
    runner = program.newRunner(new Tracker(worker));
    undo = runner.undo();
    emptyParking = runner.newParking();
  }

  /** From now on, records each request in that marker while its code runs. */
  public void noteVisitsIn(CrashMarker threadsNote) {
    marker = threadsNote;
  }

  public Outcome start(Scope<?> within, Runner.Parking parking, Facts facts, Submission.Call call) {
    enter(within);
    try {
      return ended(runner.start(parking, facts, call.requestId(), call.call()));
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError | LinkageError failure) {
      blameVisitFor(failure);
      throw failure;
    }
  }

  public Outcome resume(Scope<?> within, Runner.Parking parking, Facts facts, byte[] message) {
    enter(within);
    try {
      return ended(runner.resume(parking, facts, message));
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError | LinkageError failure) {
      blameVisitFor(failure);
      throw failure;
    }
  }

  /** Runs a transaction until it ends, or the scope turns it away. It cannot be resumed. */
  public Outcome runOnce(Scope<?> within, Facts facts, Submission.Call call) {
    Outcome outcome = start(within, emptyParking, facts, call);
    emptyParking.clear();
    return outcome;
  }

  /** Runs a transaction to its end, in a scope that never sends it elsewhere. */
  public Outcome runWhole(Scope<?> within, Facts facts, Submission.Call call) {
    Outcome outcome = runOnce(within, facts, call);
    if (!(outcome instanceof Outcome.Committed || outcome instanceof Outcome.Aborted)) {
      throw new IllegalStateException("request " + call.requestId() + " did not end: " + outcome);
    }
    return outcome;
  }

  /**
   * The slot's value in its stored form. It must have no writes that are neither kept nor undone.
   */
  public byte[] encode(ValueSlot slot) {
    return slot.encode(runner);
  }

  /**
   * Ends the slot's {@link EntityChange}, if it has one. It must have no writes that are neither
   * kept nor undone.
   */
  public void endChange(ValueSlot slot) {
    endChange(slot, false);
  }

  /** Does {@link #endChange} and {@link #encode}, for little more than one of them costs. */
  public byte[] endChangeAndEncode(ValueSlot slot) {
    endChange(slot, true);
    return encode(slot);
  }

  private void endChange(ValueSlot slot, boolean encodes) {
    if (slot.change != null) {
      try {
        slot.change.end(runner, encodes);
      } catch (RuntimeException failure) {
        throw new VisitFailure(slot, failure);
      }
    }
  }

  /** Whether the entity could be encoded with its present writes. This walks all of it. */
  public boolean isStorable(ValueSlot slot) {
    try {
      if (slot.entity != null) {
        var _ = runner.canonicalForm(slot.entity);
      }
      return true;
    } catch (RuntimeException _) {
      return false;
    }
  }

  /** See {@link Runner#sizeBoundOf}. */
  public long sizeBound(ValueSlot slot) {
    return slot.entity == null ? 0 : runner.sizeBoundOf(slot.entity);
  }

  /** See {@link Runner#measure}. */
  public long measure(ValueSlot slot) {
    return slot.entity == null ? 0 : runner.measure(slot.entity);
  }

  /**
   * Whether the outcome may count only if its run was not split into visits. A stack trace that is
   * pieced together can differ from that of one stack, which is what a replay has.
   */
  public boolean needsOneStack(Outcome outcome) {
    return isTracing && outcome instanceof Outcome.Aborted;
  }

  public Runner.Parking newParking() {
    return runner.newParking();
  }

  public String lastWorkflow() {
    return workflow;
  }

  public Runner.Usage usage() {
    return runner.usage();
  }

  /** See {@link Runner#exceededAllocation}. */
  public boolean exceededAllocation() {
    return runner.exceededAllocation();
  }

  /** See {@link Runner#foundHeapFull}. */
  public boolean foundHeapFull() {
    return runner.foundHeapFull();
  }

  /** See {@link Runner#hadFilledHeap}. */
  public boolean hadFilledHeap() {
    return runner.hadFilledHeap();
  }

  public long callCount() {
    return runner.callCount();
  }

  /** What decoding has added to the slots' {@link ValueSlot#memoryBytes} since the last call. */
  public long takeDecodedBytes() {
    long bytes = decodedBytes;
    decodedBytes = 0;
    return bytes;
  }

  public Undo undo() {
    return undo;
  }

  public EntityType readType(ByteReader in) {
    return types.get(in.readBelow(types.size()));
  }

  public Entity decodePlaceholder(EntityType type, String key, byte[] state, String referenceKey) {
    return runner.decodePlaceholder(type, key, state, referenceKey);
  }

  public void measureGrowth(ValueSlot slot) {
    slot.measureGrowth(runner);
  }

  public long lastHeapBytes() {
    return runner.lastHeapBytes();
  }

  /** A scope is handed back only the slots that it has given out, so they are of its own class. */
  @SuppressWarnings("unchecked")
  private void enter(Scope<?> within) {
    scope = (Scope<ValueSlot>) within;
    ignoresGrowth = within.ignoresGrowth();
  }

  private Outcome ended(Outcome outcome) {
    switchTo(null);
    scope = null;
    isVisiting = false;
    marker.clear();
    return outcome;
  }

  /**
   * Throws a {@link VisitFailure} that names the running request. It returns only if the failure
   * came before any request's code could run.
   */
  private void blameVisitFor(Throwable failure) {
    marker.clear();
    if (isVisiting) {
      throw new VisitFailure(requestId, workflow, failure);
    }
  }

  private void switchTo(ValueSlot next) {
    if (next == current) {
      return;
    }
    int toSavepoint = undo.savepoint();
    if (current != null && toSavepoint != fromSavepoint) {
      scope.wrote(current, fromSavepoint, toSavepoint);
    }
    current = next;
    fromSavepoint = toSavepoint;
  }

  private final class Tracker implements Host {
    private final int worker;

    Tracker(int worker) {
      this.worker = worker;
    }

    @Override
    public int worker() {
      return worker;
    }

    @Override
    public void visiting(String id, String name) {
      isVisiting = true;
      requestId = id;
      workflow = name;
      marker.set(id, name);
    }

    @Override
    public Cell enter(EntityType type, String key) {
      return entered(scope.enter(type, key, false));
    }

    @Override
    public Cell enterToCreate(EntityType type, String key) {
      return entered(scope.enter(type, key, true));
    }

    @Override
    public boolean isUnderBudget() {
      return scope.isUnderBudget();
    }

    @Override
    public long maxWalkedBytes(Facts facts) {
      return scope.maxWalkedBytes(facts);
    }

    @Override
    public boolean isOutgrown() {
      return !ignoresGrowth && scope != null && scope.isOutgrown();
    }

    @Override
    public boolean sendsCallTo(EntityType type, String key) {
      return scope.sendsCallTo(type, key);
    }

    @Override
    public boolean allowsHeavy() {
      if (scope != null && !scope.allowsHeavy()) {
        return false;
      }
      marker.markHeavy();
      return true;
    }

    @Override
    public boolean guardsHeap() {
      return scope.guardsHeap();
    }

    @Override
    public long position(Facts facts) {
      return scope.position(facts);
    }

    @Override
    public void reenter(Cell cell) {
      switchTo((ValueSlot) cell);
      if (cell != null && !ignoresGrowth) {
        scope.returnedTo((ValueSlot) cell);
      }
    }

    private ValueSlot entered(ValueSlot slot) {
      if (slot != null) {
        decodedBytes += slot.decode(runner);
        switchTo(slot);
      }
      return slot;
    }
  }
}
