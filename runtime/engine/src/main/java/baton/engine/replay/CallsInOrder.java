package baton.engine.replay;

import baton.abi.EntityType;
import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.engine.state.StateKey;
import baton.steps.Outcome;
import baton.steps.Runner;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Runs logged calls one after another on copies, to show what they did. Unlike a {@link ReplayHost}
 * it never waits for an object, and writes nothing back. It needs a {@code RunnerThread}.
 */
public final class CallsInOrder implements StepExecutor.Scope<ValueSlot> {
  /** One entity that a call entered. A stored form is null while the entity does not exist. */
  public record Touch(EntityType type, String key, byte[] before, byte[] after) {}

  /**
   * @param touched the watched entities, in the order in which the call first entered them
   */
  public record Result(Outcome outcome, List<Touch> touched) {}

  private final StepExecutor executor;
  private final Function<StateKey, byte[]> initial;
  private final BooleanSupplier allowsHeavy;
  private final Map<StateKey, ValueSlot> slots = new HashMap<>();
  private final Set<BatchPart.UndigestedKey> undigested = new HashSet<>();
  private final ReplayedWrites writes;
  private BatchComparison comparison = new BatchComparison();
  private long addedBytes;

  // Of the call in progress.
  private final List<ValueSlot> written = new ArrayList<>();
  private final Map<ValueSlot, byte[]> watchedBefore = new LinkedHashMap<>();
  private Batch batch;
  private Predicate<StateKey> isWatched;

  /**
   * @param initial gives an entity's stored form before the first call, or null if it is absent
   * @param allowsHeavy see {@link baton.steps.Host#allowsHeavy}
   */
  public CallsInOrder(
      Program program, Function<StateKey, byte[]> initial, BooleanSupplier allowsHeavy) {
    executor = new StepExecutor(program, 0);
    writes = new ReplayedWrites(executor, undigested);
    this.initial = initial;
    this.allowsHeavy = allowsHeavy;
  }

  /** Call it for each part of a batch, before that batch's calls. */
  public void prepareFor(BatchPart part) {
    undigested.addAll(part.undigested());
  }

  /** Only the watched entities are encoded, since a busy one may be large. */
  public Result run(Batch itsBatch, BatchPart.LoggedCall logged, Predicate<StateKey> watches) {
    batch = itsBatch;
    isWatched = watches;
    Outcome outcome =
        logged.imposedError() == null
            ? logged.asFirstWorded(
                executor.runWhole(this, batch.factsAt(logged.position()), logged.call()))
            : new Outcome.Aborted(logged.imposedError());
    if (outcome instanceof Outcome.Committed) {
      written.forEach(this::keep);
    } else {
      executor.undo().revert(0, executor.undo().savepoint());
    }
    executor.undo().clear();
    written.forEach(each -> each.setChanged(false));
    written.clear();
    comparison.addCall(batch, logged, outcome);

    List<Touch> touched = new ArrayList<>(watchedBefore.size());
    watchedBefore.forEach(
        (slot, before) -> touched.add(new Touch(slot.type, slot.key, before, storedFormOf(slot))));
    watchedBefore.clear();
    return new Result(outcome, touched);
  }

  /**
   * Call it after each batch. Returns false if a recovery would stop at that batch.
   *
   * @param loggedDigest what its calls first added to the log's digest, if that is known
   * @param isWhole whether all its calls have run
   */
  public boolean endBatch(OptionalLong loggedDigest, boolean isWhole) {
    BatchComparison ended = comparison;
    writes.moveTo(ended);
    comparison = new BatchComparison();
    undigested.clear();
    return loggedDigest.orElse(ended.digest()) == ended.digest()
        || !ended.difference(isWhole).showsOtherValues();
  }

  /** About what its copies have added to the heap since the last time. */
  public long takeAddedBytes() {
    long bytes = Runner.HEAP_BYTES_FOR_A_STORED_BYTE * (addedBytes + executor.takeDecodedBytes());
    addedBytes = 0;
    return bytes;
  }

  @Override
  public ValueSlot enter(EntityType type, String key, boolean creates) {
    StateKey name = new StateKey(type.name(), key);
    ValueSlot slot = slots.get(name);
    if (slot == null) {
      byte[] stored = initial.apply(name);
      slot = new ValueSlot(type, key, stored == null ? ValueSlot.ABSENT : stored);
      slots.put(name, slot);
      addedBytes += slot.sizeBytes();
    }
    writes.entering(batch, slot);
    if (isWatched.test(name) && !watchedBefore.containsKey(slot)) {
      watchedBefore.put(slot, storedFormOf(slot));
    }
    return slot;
  }

  @Override
  public void wrote(ValueSlot slot, int fromSavepoint, int toSavepoint) {
    if (!slot.isChanged()) {
      slot.setChanged(true);
      written.add(slot);
    }
  }

  @Override
  public boolean allowsHeavy() {
    return allowsHeavy.getAsBoolean();
  }

  private void keep(ValueSlot slot) {
    writes.keep(batch, slot);
    int before = slot.memoryBytes();
    executor.measureGrowth(slot);
    addedBytes += Math.max(0, slot.memoryBytes() - before);
  }

  private byte[] storedFormOf(ValueSlot slot) {
    byte[] stored = executor.encode(slot);
    return stored == ValueSlot.ABSENT ? null : stored;
  }
}
