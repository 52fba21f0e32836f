package baton.simulator.batch;

import baton.engine.batch.Batch;
import baton.engine.batch.ClientRequest;
import baton.engine.batch.IdRules;
import baton.engine.batch.Submission;
import baton.engine.run.RehearsalLane;
import baton.engine.run.SpareThreads;
import baton.engine.schedule.BatchResult;
import baton.engine.schedule.BatchScheduler;
import baton.engine.settings.Tuning;
import baton.engine.state.Change;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.steps.program.Program;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A scheduler, its queue, and the snapshots that it has cut but its store has not yet applied. */
final class SimulatedWorker implements BatchScheduler.Callbacks {
  private record Queued(Submission submission) implements ClientRequest {}

  private final BatchScheduler scheduler;
  private final int number;
  private final Placement placement;
  private final Map<StateKey, byte[]> stored;
  private final SchedulerSimulator.Options options;
  private final Consumer<Runnable> later;
  private final ObjIntConsumer<byte[]> network;
  private final Deque<ClientRequest> queue = new ArrayDeque<>();
  private final Deque<List<Change>> unappliedCuts = new ArrayDeque<>();
  private byte[] plannedPart;
  private BatchResult batchResult;
  private long nanos;

  /** All workers share {@code stored}, and each may use only the keys that it owns. */
  SimulatedWorker(
      Tuning tuning,
      Program program,
      Placement placement,
      int number,
      Map<StateKey, byte[]> stored,
      SchedulerSimulator.Options options,
      Consumer<Runnable> later,
      ObjIntConsumer<byte[]> network) {
    this.number = number;
    this.placement = placement;
    this.stored = stored;
    this.options = options;
    this.later = later;
    this.network = network;
    scheduler =
        new BatchScheduler(
            tuning,
            program,
            placement,
            number,
            key -> stored.get(own(key)),
            options.fingerprintKey,
            this);
  }

  BatchScheduler scheduler() {
    return scheduler;
  }

  void submit(Submission submission) {
    queue.add(new Queued(submission));
  }

  boolean needsBatch() {
    return !queue.isEmpty() || scheduler.needsBatch();
  }

  void begin(long timeMillis) {
    scheduler.begin(
        timeMillis,
        IdRules.NONE,
        max -> Stream.generate(queue::remove).limit(Math.min(max, queue.size())).toList());
  }

  @Override
  public void send(int worker, byte[] packet) {
    network.accept(packet, worker);
  }

  void receive(byte[] packet) {
    nanos += options.nanosPerPacket;
    scheduler.receive(packet);
  }

  @Override
  public void after(long delayNanos, Runnable event) {
    if (options.nanosPerLook > 0) {
      later.accept(event);
    }
  }

  @Override
  public long monotonicNanos() {
    nanos += options.nanosPerLook;
    return nanos;
  }

  @Override
  public void run(RehearsalLane lane, Supplier<Runnable> work) {
    later.accept(() -> later.accept(work.get()));
  }

  @Override
  public void runForReplay(Supplier<Runnable> work) {
    later.accept(() -> later.accept(work.get()));
  }

  @Override
  public boolean isFullOfChanges() {
    return scheduler.unstoredBytes() > options.maxUnstoredBytes;
  }

  @Override
  public int spareThreadCount() {
    return number % 3;
  }

  /** Backwards, and on every thread's own runner in turn, since neither may matter. */
  @Override
  public void runAll(int taskCount, SpareThreads.Task task) {
    for (int index = taskCount - 1; index >= 0; index--) {
      task.run(index, (index + 1) % (spareThreadCount() + 1));
    }
  }

  @Override
  public Optional<Consumer<String>> trace() {
    return Optional.ofNullable(options.trace)
        .map(out -> line -> out.accept("worker " + number + ": " + line));
  }

  @Override
  public void planned(Batch batch, byte[] logPart) {
    plannedPart = logPart;
  }

  byte[] plannedPart() {
    return plannedPart;
  }

  @Override
  public void settled(BatchResult ended) {
    batchResult = ended;
    ended.returned().reversed().forEach(queue::addFirst);
  }

  boolean hasSettled() {
    return batchResult != null;
  }

  BatchResult takeBatchResult() {
    BatchResult taken = batchResult;
    batchResult = null;
    return taken;
  }

  void cut() {
    unappliedCuts.add(scheduler.cut());
  }

  /** Returns false if there was nothing to apply. */
  boolean applyOldestCut() {
    if (unappliedCuts.isEmpty()) {
      return false;
    }
    unappliedCuts
        .remove()
        .forEach(change -> stored.compute(own(change.key()), (_, _) -> change.value()));
    scheduler.stored();
    return true;
  }

  private StateKey own(byte[] encodedKey) {
    StateKey key = StateKey.decode(encodedKey);
    if (placement.ownerOf(key.key()) != number) {
      throw new AssertionError("worker " + number + " does not own " + key);
    }
    return key;
  }
}
