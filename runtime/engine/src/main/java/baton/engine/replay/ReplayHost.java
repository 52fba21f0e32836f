package baton.engine.replay;

import baton.abi.EntityType;
import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.RequestRecord;
import baton.engine.run.SlotTable;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.steps.Facts;
import baton.steps.Outcome;
import baton.steps.Runner;
import baton.steps.Undo;
import baton.steps.program.Program;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs one worker's share of a replay: logged calls, in order, on copies of their objects. A call
 * that lacks an object waits where it is, and carries on once that has arrived.
 *
 * <p>It counts what it holds. Only one request's own needs, and the largest object, may take it
 * beyond its budget, as in the first run. One thread at a time may use it, and only one thread may
 * ever call {@link #advance}.
 */
final class ReplayHost implements StepExecutor.Scope<ReplaySlot> {
  /** Why {@link #advance} has returned. */
  public sealed interface Step {}

  /** It cannot go on without the first of these objects, and is likely to need the others. */
  public record Waiting(List<ReplaySlot> wanted) implements Step {}

  /**
   * The budget is spent, and it may not write back before the other hosts have ended. From a sole
   * host it means that one call needs a larger worker.
   */
  public record TooLarge() implements Step {}

  /** The effects of its calls up to that position, since the last slice. It has kept nothing. */
  public record Slice(
      long endPosition,
      Queue<ReplaySlot> changed,
      Queue<Recorded> records,
      List<ReplayedCalls> replayed)
      implements Step {}

  /** An encoded {@link RequestRecord}. */
  public record Recorded(String requestId, byte[] record) {}

  /** The rest of the budget is for the loans of one fetch. */
  private static final int FULL_PERCENT = 75;

  private final List<Batch> batches;
  private final List<BatchPart.LoggedCall> calls;
  private final long endPosition;
  private final long budgetBytes;
  private final boolean isSoleHost;
  private final CallFootprint footprint;
  private final AllocationCap cap;
  private final StepExecutor executor;
  private final Runner.Parking parking;
  private final ReplayScout scout;
  private final ReplayedOutcomes outcomes;
  private final ReplayedWrites writes;
  private final UnparsedAnswers unparsed;
  private volatile boolean isCancelled;
  private int nextCall;
  private long countedCalls;
  private long peakBytes;

  // The slice.
  private final SlotTable<ReplaySlot> copies = new SlotTable<>();

  /** What was lent, for each copy that has been written. */
  private final Map<ReplaySlot, byte[]> originals = new LinkedHashMap<>();

  private Queue<Recorded> records = new ArrayDeque<>();
  private int firstCall;
  private long heldBytes;
  private long largestBytes;

  // The call in progress.
  private final List<ReplaySlot> written = new ArrayList<>();
  private Batch batch;
  private Outcome.Call waiting;
  private boolean hasOutgrownWorker;

  /** The copy that was entered last, and its size before that decoded it. */
  private ReplaySlot uncounted;

  private long uncountedBytes;

  /** The calls are in order, and all come before the end position. */
  ReplayHost(
      Program program,
      List<Batch> batches,
      List<BatchPart.LoggedCall> calls,
      Set<BatchPart.UndigestedKey> undigested,
      UnparsedAnswers unparsed,
      long endPosition,
      long fingerprintKey,
      long budgetBytes,
      long heapBytes,
      boolean isSoleHost) {
    footprint = new CallFootprint(budgetBytes, heapBytes);
    cap = new AllocationCap(heapBytes);
    this.batches = batches;
    this.calls = calls;
    this.unparsed = unparsed;
    this.endPosition = endPosition;
    outcomes = new ReplayedOutcomes(fingerprintKey);
    this.budgetBytes = budgetBytes;
    this.isSoleHost = isSoleHost;
    executor = new StepExecutor(program, 0);
    parking = executor.newParking();
    writes = new ReplayedWrites(executor, undigested);
    scout = new ReplayScout(program, budgetBytes, this::lentValueOf, this::factsOf);
  }

  /** Takes the loans out of the list, and runs as far as it can. */
  public Step advance(List<ReplaySlot> loans) {
    for (ReplaySlot copy : loans) {
      if (copies.find(copy.type, copy.key) == null) {
        copies.add(copy);
        heldBytes += copy.memoryBytes();
        scout.offerSample(copy);
      }
    }
    loans.clear();
    while (nextCall < calls.size() && !isCancelled) {
      if (waiting == null && nextCall > firstCall && isFull()) {
        return isSoleHost ? endSlice() : new TooLarge();
      }
      if (waiting == null) {
        peakBytes = Math.max(peakBytes, boundedBytes());
      }
      if (!proceed()) {
        return mustGiveUp() ? new TooLarge() : new Waiting(wanted());
      }
    }
    return endSlice();
  }

  /**
   * Any thread may call it. The call in progress is the last, and what it has parked is then freed
   * on the thread that advances this.
   */
  public void close(Consumer<Supplier<Runnable>> thatThread) {
    isCancelled = true;
    thatThread.accept(
        () -> {
          parking.clear();
          return () -> {};
        });
  }

  /** The most that it has held as a call began, leaving out the largest object. */
  public long peakBytes() {
    return peakBytes;
  }

  /** The calls of entity methods since the last time. */
  public long takeCallCount() {
    long count = executor.callCount() - countedCalls;
    countedCalls += count;
    return count;
  }

  @Override
  public ReplaySlot enter(EntityType type, String key, boolean creates) {
    countDecoded();
    ReplaySlot copy = copies.find(type, key);
    if (copy != null && !copy.isUsed) {
      // A worker with more memory may have run this call, and must then replay it too.
      if (!isSoleHost && isFull() && !isAwaited(copy)) {
        return null;
      }
      copy.isUsed = true;
      scout.noteUse();
      uncounted = copy;
      uncountedBytes = copy.memoryBytes();
    } else if (copy != null) {
      writes.entering(batch, copy);
    }
    return copy;
  }

  @Override
  public void wrote(ReplaySlot slot, int fromSavepoint, int toSavepoint) {
    if (!slot.isChanged()) {
      slot.setChanged(true);
      written.add(slot);
    }
    if (!originals.containsKey(slot)) {
      originals.put(slot, slot.storedOrNull());
      heldBytes += slot.memoryBytes(); // It will be encoded.
    }
  }

  private boolean isAwaited(ReplaySlot copy) {
    return waiting != null && copy.hasName(waiting.type(), waiting.key());
  }

  private boolean mustGiveUp() {
    return hasOutgrownWorker || (isSoleHost ? footprint.exceedsWorker() : isFull());
  }

  private boolean isFull() {
    return boundedBytes() > budgetBytes / 100 * FULL_PERCENT;
  }

  /** A busy object that is larger than the budget would otherwise end a slice at every call. */
  private long boundedBytes() {
    return heldBytes - 2 * largestBytes;
  }

  private void countDecoded() {
    if (uncounted != null) {
      heldBytes += uncounted.memoryBytes() - uncountedBytes;
      largestBytes = Math.max(largestBytes, uncounted.memoryBytes());
      footprint.used(uncounted);
      uncounted = null;
    }
  }

  private Facts factsOf(BatchPart.LoggedCall logged) {
    return cap.factsOf(batchOf(logged), logged.position());
  }

  private Batch batchOf(BatchPart.LoggedCall logged) {
    int low = 0;
    for (int high = batches.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (batches.get(middle).firstPosition() <= logged.position()) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return batches.get(low);
  }

  /** Starts the next call, or carries on with it. Returns whether it has ended. */
  private boolean proceed() {
    BatchPart.LoggedCall logged = calls.get(nextCall);
    batch = batchOf(logged);
    Facts facts = cap.factsOf(batch, logged.position());
    if (logged.imposedError() != null) {
      finish(logged, new Outcome.Aborted(logged.imposedError()));
      return true;
    }
    Outcome outcome;
    if (waiting == null) {
      outcome = executor.start(this, parking, facts, logged.call());
    } else {
      outcome = executor.resume(this, parking, facts, waiting.message());
    }
    countDecoded();
    // What it has allocated may now be part of an object.
    heldBytes += written.isEmpty() ? 0 : executor.usage().allocatedBytes();
    if (waiting != null && executor.needsOneStack(outcome)) {
      executor.undo().revert(0, executor.undo().savepoint());
      forgetRun();
      return proceed(); // All its objects are here now, so it will not wait again.
    }
    if (cap.hasStopped(executor, batch)
        || (isSoleHost
            && outcome instanceof Outcome.Committed
            && footprint.hasOutgrownWorker(executor, facts, written))) {
      hasOutgrownWorker = true;
      return false;
    }
    waiting = outcome instanceof Outcome.Call next ? next : null;
    if (waiting == null) {
      finish(logged, unparsed.asItFirstRan(logged.position(), outcome));
    }
    return waiting == null;
  }

  private void finish(BatchPart.LoggedCall logged, Outcome outcome) {
    boolean hasCommitted = outcome instanceof Outcome.Committed;
    Undo undo = executor.undo();
    if (hasCommitted) {
      written.forEach(slot -> writes.keep(batch, slot));
    } else {
      undo.revert(0, undo.savepoint());
    }
    forgetRun();
    scout.noteEnd();
    footprint.clear();
    nextCall++;
    if (outcomes.add(batch, logged, outcome) instanceof byte[] record) {
      records.add(new Recorded(logged.call().requestId(), record));
      heldBytes += record.length;
    }
    if (nextCall < calls.size()
        && batchOf(calls.get(nextCall)).firstPosition() != batch.firstPosition()) {
      outcomes.takeFrom(writes);
    }
  }

  private void forgetRun() {
    executor.undo().clear();
    written.forEach(each -> each.setChanged(false));
    written.clear();
    parking.clear();
    waiting = null;
  }

  private List<ReplaySlot> wanted() {
    if (isFull()) {
      dropUnused(); // One call may wait many times, and guesses must not pile up meanwhile.
    }
    return scout.find(
        new ReplaySlot(waiting.type(), waiting.key()),
        executor.usage().turns(),
        calls.subList(nextCall, calls.size()));
  }

  private void dropUnused() {
    for (int i = copies.size() - 1; i >= 0; i--) {
      ReplaySlot copy = copies.get(i);
      if (!copy.isUsed) {
        copies.remove(copy.type, copy.key);
        heldBytes -= copy.memoryBytes();
      }
    }
  }

  /** Null if the object is not here. */
  private byte[] lentValueOf(EntityType type, String key) {
    ReplaySlot copy = copies.find(type, key);
    return copy == null ? null : originals.getOrDefault(copy, copy.storedOrNull());
  }

  private Slice endSlice() {
    if (waiting == null) {
      outcomes.takeFrom(writes);
    }
    copies.clear();
    Queue<ReplaySlot> changed = new ArrayDeque<>();
    for (var each = originals.entrySet().iterator(); each.hasNext() && waiting == null; ) {
      Map.Entry<ReplaySlot, byte[]> entry = each.next();
      ReplaySlot copy = entry.getKey();
      byte[] stored = executor.encode(copy);
      if (!ValueSlot.isSameValue(stored, entry.getValue())) {
        changed.add(new ReplaySlot(copy.type, copy.key, stored));
      }
      each.remove();
    }
    long reached = nextCall < calls.size() ? calls.get(nextCall).position() : endPosition;
    Slice slice = new Slice(reached, changed, records, outcomes.take());
    records = new ArrayDeque<>();
    firstCall = nextCall;
    heldBytes = 0;
    largestBytes = 0;
    return slice;
  }
}
