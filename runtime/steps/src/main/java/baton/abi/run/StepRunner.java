package baton.abi.run;

import baton.Abort;
import baton.Entity;
import baton.LimitExceeded;
import baton.abi.EntityType;
import baton.abi.codec.CompiledEntity;
import baton.abi.codec.KindCensus;
import baton.abi.codec.Unencodable;
import baton.abi.digest.ContentHash;
import baton.abi.meter.HeapWatch;
import baton.abi.meter.Meter;
import baton.abi.values.BorrowedOriginals;
import baton.abi.values.Borrows;
import baton.abi.values.Context;
import baton.steps.Facts;
import baton.steps.Host;
import baton.steps.Limits;
import baton.steps.Outcome;
import baton.steps.PendingEffect;
import baton.steps.Runner;
import baton.steps.Undo;
import baton.steps.UnreadableState;
import baton.steps.bytes.ByteSlice;
import baton.steps.calls.HiddenIndex;
import baton.steps.calls.HiddenRun;
import baton.steps.calls.HiddenState;
import baton.steps.calls.StateJson;
import baton.steps.program.Program;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs one frame's step after another, until the transaction ends or must go elsewhere. */
final class StepRunner implements Runner {
  private final Execution execution;
  private final Messages messages;
  private final Borrows borrows;
  private final Completion completion;
  private final Continuation rest = new Continuation();
  private final boolean usesFibers;
  private final HeapWatch heap = new HeapWatch();
  private long allocatedBeforeVisit;
  private boolean isVisiting;
  private boolean isDecodingForUse;
  private boolean isStoppedForHeap;

  /** The size of the last visit's message, if it has parked frames that may hold copies from it. */
  private long parkedBytes;

  private long receivedBytes;

  /** Null until it is needed. */
  private ContentHash contentHash;

  StepRunner(CompiledProgram program, Host host) {
    execution = new Execution(program, host);
    execution.values.open(program.codecs());
    execution.meter.askBeforeHeavy(() -> host == null || host.allowsHeavy());
    execution.meter.askWhetherHeapFills(this::stopsForHeap);
    execution.values.checkDecodedGrowthWith(this::skipDecodersGarbage, this::requireRoomToDecode);
    messages = new Messages(execution);
    borrows = execution.values.borrows;
    completion = new Completion(execution, messages);
    usesFibers = program.index().usesFibers();
  }

  @Override
  public Parking newParking() {
    return new ParkedFrames();
  }

  @Override
  public Outcome start(Parking parking, Facts facts, String requestId, byte[] call) {
    Context outer = beginVisit(facts, (ParkedFrames) parking, null);
    try {
      execution.transaction.begin(facts, requestId);
      execution.unverified.clear();
      execution.meter.begin(facts.limits());
      execution.meter.limitDepth(execution.program.depthLimit());
      allocatedBeforeVisit = 0;
      rest.top = new EntryFrame(call);
      return run((ParkedFrames) parking);
    } finally {
      endVisit(outer, (ParkedFrames) parking);
    }
  }

  @Override
  public Outcome resume(Parking parking, Facts facts, byte[] message) {
    Context outer = beginVisit(facts, (ParkedFrames) parking, ((ParkedFrames) parking).originals);
    try {
      receivedBytes = message.length;
      messages.receive(facts, message, rest);
      execution.readOnly.watch(execution.program.endpoint(execution.transaction.endpoint));
      allocatedBeforeVisit = execution.meter.allocatedBytes();
      if (rest.top != null) {
        try {
          enterTarget();
        } catch (UnreadableState problem) {
          Abort abort = execution.meter.unsupported(problem.getMessage());
          return completion.close(OutcomeFrame.aborted(execution, abort));
        }
      }
      return run((ParkedFrames) parking);
    } finally {
      endVisit(outer, (ParkedFrames) parking);
    }
  }

  private Context beginVisit(Facts facts, ParkedFrames parking, BorrowedOriginals originals) {
    execution.beginVisit(facts);
    heap.beginVisit();
    isVisiting = true;
    isStoppedForHeap = false;
    receivedBytes = 0;
    parkedBytes = 0;
    execution.journal.use(parking.uncertainMarks);
    borrows.beginVisit(execution.host, originals);
    return Context.install(execution);
  }

  private void enterTarget() {
    if (!execution.arriveAt(execution.targetType, execution.targetKey)) {
      throw new IllegalStateException("a call came to a worker that does not have its target");
    }
    execution.callCount += rest.top instanceof LookupFrame ? 0 : 1;
  }

  private void endVisit(Context outer, ParkedFrames parking) {
    isVisiting = false;
    parking.endVisit(borrows.endVisit());
    parkedBytes = parking.isEmpty() ? 0 : receivedBytes;
    if (execution.cell != null) {
      execution.reenter(null);
    }
    execution.answer = null;
    execution.thrown = null;
    FiberFrame.discardAll(rest.top);
    rest.top = null;
    rest.next = null;
    Context.install(outer);
  }

  private Outcome run(ParkedFrames parking) {
    while (true) {
      if (rest.top instanceof EncodedFrames encoded) {
        rest.top = messages.decode(encoded);
      }
      if (rest.top != null) {
        runStep(rest.pop());
      } else if (rest.next == null) {
        if (execution.answer instanceof Outcome finished) {
          return completion.close(finished);
        }
        runStep(new OutcomeFrame());
      } else if (rest.next.worker() != execution.host.worker()) {
        return messages.answer(rest.next);
      } else if (!unpark(parking)) {
        return new Outcome.Stranded();
      }
      boolean leaves = execution.suspended;
      if (leaves) {
        rest.top = execution.takeContinuation(rest.top);
      }
      Abort abort = verdict();
      if (abort != null) {
        return completion.close(OutcomeFrame.aborted(execution, abort));
      } else if (leaves) {
        return depart(parking);
      }
    }
  }

  /**
   * Sends the call. Writing it can fail only for a workflow's arguments, since every other value
   * has been transferred, which checked it.
   */
  private Outcome depart(ParkedFrames parking) {
    if (!execution.host.sendsCallTo(execution.targetType, execution.targetKey)) {
      return new Outcome.Call(execution.targetType, execution.targetKey, new byte[0]);
    }
    try {
      return messages.call(rest, parking);
    } catch (Unencodable problem) {
      String reason = "an argument cannot be sent to another worker: " + problem.getMessage();
      return completion.close(OutcomeFrame.aborted(execution, execution.meter.unsupported(reason)));
    }
  }

  private boolean unpark(ParkedFrames parking) {
    ParkedFrames.Segment segment = parking.take(rest.next);
    if (segment == null) {
      return false;
    }
    rest.top = segment.top();
    rest.next = segment.next();
    if (segment.cell() != null) {
      execution.reenter(segment.cell());
    } else {
      borrows.entered(null);
    }
    return true;
  }

  private void runStep(Frame frame) {
    if (usesFibers && !(frame instanceof FiberFrame)) {
      execution.fiber = Fiber.of(execution, () -> step(frame));
      execution.fiber.run();
    } else {
      step(frame);
    }
  }

  private void step(Frame frame) {
    execution.depth = frame.depth;
    try {
      Object result = frame.resume();
      if (result != Frame.SAME_ANSWER) {
        execution.answer = result;
        execution.thrown = null;
      }
    } catch (Fiber.Discarded discarded) {
      return; // The execution is busy with another transaction by now.
    } catch (Throwable thrown) {
      execution.answer = null;
      execution.thrown = JvmExceptions.normalised(thrown);
      abortOnInternalError(thrown);
    }
    if (execution.thrown != null && execution.program.isTracing()) {
      StackTraces.extend(execution.thrown, execution.program.index().places().get(frame.place()));
    }
  }

  /**
   * Keeps a bug in Baton from looking like an exception of the application's. One that happens
   * while suspending is treated as a failure of the worker, and never as an outcome, because the
   * same request would succeed if its entities were all local.
   */
  private void abortOnInternalError(Throwable thrown) {
    if (execution.suspended && !(thrown instanceof Abort || thrown instanceof OutOfMemoryError)) {
      execution.hostFailure = thrown;
    } else if (JvmExceptions.isBadCode(thrown)) {
      execution.meter.unsupported(JvmExceptions.reasonFor(thrown, execution));
    }
  }

  /** A failure of the machine is never a transaction's result, so it stops the worker instead. */
  private Abort verdict() {
    if (execution.hostFailure != null) {
      throw new IllegalStateException("the worker failed during a visit", execution.hostFailure);
    } else if (execution.thrown instanceof OutOfMemoryError error) {
      throw error;
    }
    return execution.meter.verdict(execution.thrown);
  }

  /**
   * Under a budget, only the initial values themselves count. A migration makes far more garbage,
   * and if that stopped it, its entity would never be cached.
   */
  private void skipDecodersGarbage() {
    if (isDecodingForUse && isVisiting && execution.host.isUnderBudget()) {
      heap.skip();
    }
  }

  /** Only a decoding for the visit's own use may be stopped, and none that saves a state. */
  private void requireRoomToDecode() {
    if (isDecodingForUse && stopsForHeap()) {
      throw new IllegalStateException("the heap has no room for its new fields");
    }
  }

  private boolean stopsForHeap() {
    Host host = execution.host;
    // An aborted visit is on its way out, and must not be interrupted again.
    if (!isVisiting
        || execution.meter.pending() != null
        || !(host.isUnderBudget() || host.guardsHeap())) {
      return false;
    } else if (isStoppedForHeap) {
      return true;
    }
    heap.sample();
    isStoppedForHeap =
        host.isUnderBudget()
            ? heap.isHeavy()
            : heap.isFull(execution.meter.limits().allocatedBytes());
    return isStoppedForHeap;
  }

  @Override
  public boolean foundHeapFull() {
    return isStoppedForHeap;
  }

  @Override
  public boolean hadFilledHeap() {
    return heap.wasTheCause(execution.meter.limits().allocatedBytes());
  }

  @Override
  public Usage usage() {
    Meter meter = execution.meter;
    return new Usage(
        meter.turns(),
        Math.max(
            meter.allocatedBytes() - allocatedBeforeVisit + parkedBytes,
            execution.values.grownBytes()),
        execution.traversals.chargedBytes(),
        isStoppedForHeap || meter.pending() instanceof LimitExceeded,
        execution.transaction.hasReadTime);
  }

  @Override
  public boolean exceededAllocation() {
    return execution.meter.hasExceededAllocation();
  }

  @Override
  public Undo undo() {
    return execution.journal;
  }

  /**
   * An entity that has not changed keeps the bytes that an earlier version stored. Hosts encode
   * whatever the journal has an entry for, and entries for temporary objects depend on placement,
   * so encoding alone must not bring an entity up to date.
   */
  @Override
  public byte[] encode(Entity entity) {
    CompiledEntity compiled = (CompiledEntity) entity;
    byte[] stored = encodeAfresh(entity);
    if (compiled.batonEarlierForm instanceof byte[] earlier) {
      Entity original = decode(execution.typeOf(entity), entity.key(), earlier, null);
      if (Arrays.equals(stored, encodeAfresh(original))) {
        return earlier;
      }
      compiled.batonEarlierForm = null;
    }
    return stored;
  }

  @Override
  public ByteSlice canonicalForm(Entity entity) {
    return written(entity, execution.values::canonicalForm);
  }

  @Override
  public ByteSlice canonicalForm(byte[] encoded, Entity entity) {
    if (!execution.values.isKnownCanonical(encoded)) {
      return canonicalForm(entity);
    }
    assert Arrays.equals(encoded, canonicalForm(entity).toArray()) : entity + " has two forms";
    return ByteSlice.of(encoded);
  }

  @Override
  public ByteSlice canonicalForm(EntityType type, String key, byte[] state) {
    execution.meter.begin(Limits.DEFAULT);
    return canonicalForm(decode(type, key, state, null));
  }

  @Override
  public long contentHash(long seed, Entity entity) {
    if (contentHash == null) {
      contentHash = new ContentHash(execution.program.codecs());
    }
    return written(entity, _ -> contentHash.of(seed, (CompiledEntity) entity));
  }

  @Override
  public long contentHash(long seed, EntityType type, String key, byte[] state) {
    execution.meter.begin(Limits.DEFAULT);
    return contentHash(seed, decode(type, key, state, null));
  }

  @Override
  public boolean lastHashMetListView() {
    return contentHash.hasMetListView();
  }

  private byte[] encodeAfresh(Entity entity) {
    byte[] stored = written(entity, execution.values::encode);
    return execution.typeOf(entity).hasPending()
        ? HiddenState.summaryOf(entity).appendTo(stored)
        : stored;
  }

  private <T> T written(Entity entity, Function<Entity, T> writer) {
    Context outer = Context.install(execution);
    try {
      return writer.apply(entity);
    } catch (Unencodable problem) {
      throw new IllegalStateException(
          "%s cannot be stored (%s), although each value was checked as it was added. This is a bug in Baton"
              .formatted(entity, problem.getMessage()));
    } finally {
      Context.install(outer);
    }
  }

  @Override
  public Entity decode(EntityType type, String key, byte[] state) {
    Entity entity;
    isDecodingForUse = true;
    try {
      entity = decode(type, key, state, null);
    } finally {
      isDecodingForUse = false;
    }
    if (((CompiledEntity) entity).batonSizeBound == CompiledEntity.UNKNOWN_SIZE) {
      // A request that changed it would be acknowledged, and then could not be stored.
      throw new UnreadableState(
          type.name() + "/" + key, new Unencodable("value that this version has lost", false));
    }
    long bytes = Math.max(state.length, lastHeapBytes() / HEAP_BYTES_FOR_A_STORED_BYTE);
    execution.traversals.add(bytes);
    execution.meter.noteDecoded(bytes);
    return entity;
  }

  @Override
  public long lastHeapBytes() {
    return execution.values.lastHeapBytes();
  }

  @Override
  public long sizeBoundOf(Entity entity) {
    return ((CompiledEntity) entity).batonSizeBound;
  }

  @Override
  public long measure(Entity entity) {
    return asCurrent(() -> execution.values.measure(entity));
  }

  @Override
  public Entity decodePlaceholder(EntityType type, String key, byte[] state, String referenceKey) {
    try {
      return decode(type, key, state, referenceKey);
    } catch (RuntimeException duplicateKeys) {
      return null; // All its references got one key, and a set or a map of entities may refuse such
      // duplicates.
    }
  }

  private Entity decode(EntityType type, String key, byte[] state, String referenceKey) {
    Context outer = Context.install(execution);
    int depth = execution.depth;
    execution.depth = 0;
    try {
      Entity entity = execution.stubs.stub(type, key);
      execution.stubs.replaceKeys(referenceKey);
      execution.values.decode(entity, state);
      return entity;
    } catch (RuntimeException problem) {
      throw new UnreadableState(type.name() + "/" + key, problem);
    } finally {
      execution.stubs.replaceKeys(null);
      execution.depth = depth;
      Context.install(outer);
    }
  }

  @Override
  public List<PendingEffect> pendingEffects(EntityType type, String key, byte[] state) {
    return HiddenState.effectsOf(decode(type, key, state));
  }

  /**
   * Each entity has the limits to itself, since decoding it may run the application's hash codes.
   */
  String json(EntityType type, String key, byte[] state, StateJson.Length length) {
    execution.meter.begin(Limits.DEFAULT);
    Entity entity = decode(type, key, state, null);
    try {
      return asCurrent(() -> StateJson.of(entity, length, execution.program.compiler()));
    } catch (RuntimeException problem) {
      // Its readers go on with the next entity, where any other failure would end them for good.
      throw new UnreadableState(type.name() + "/" + key, problem);
    }
  }

  Optional<Program.Place> waitOf(EntityType type, String key, byte[] state) {
    execution.meter.begin(Limits.DEFAULT);
    return HiddenRun.of(decode(type, key, state, null))
        .filter(run -> run.status().at() != null)
        .map(
            run ->
                new Program.Place(
                    run.status().at(), run.keptVersion().orElse(Program.Place.CURRENT)));
  }

  boolean isInnerNode(EntityType nodes, String key, byte[] state) {
    execution.meter.begin(Limits.DEFAULT);
    return HiddenIndex.levelOf(decode(nodes, key, state, null)) > 0;
  }

  boolean isAtADroppedWait(EntityType type, String key, byte[] state) {
    execution.meter.begin(Limits.DEFAULT);
    Entity entity = decode(type, key, state, null);
    return HiddenRun.of(entity).filter(HiddenRun::isAtADroppedWait).isPresent();
  }

  boolean holdsDroppedValues(EntityType type, String key, byte[] state) {
    return isAtADroppedWait(type, key, state) || execution.values.hasDecodedDroppedValues();
  }

  /** Whether a pending effect's body has a member of one of those names that it would now lack. */
  boolean sendsAnyOf(Set<String> names, EntityType type, String key, byte[] state) {
    execution.meter.begin(Limits.DEFAULT);
    Entity entity = decode(type, key, state, null);
    return asCurrent(
        () -> HiddenState.hasBodyWithLostMember(entity, names, execution.program.catalogue()));
  }

  BitSet liveKindsIn(EntityType type, String key, byte[] state) {
    KindCensus census = new KindCensus();
    execution.values.countDecodedIn(census);
    execution.meter.begin(Limits.DEFAULT);
    var _ = decode(type, key, state, null);
    return census.liveKinds();
  }

  private <T> T asCurrent(Supplier<T> work) {
    Context outer = Context.install(execution);
    try {
      return work.get();
    } finally {
      Context.install(outer);
    }
  }

  @Override
  public long callCount() {
    return execution.callCount;
  }
}
