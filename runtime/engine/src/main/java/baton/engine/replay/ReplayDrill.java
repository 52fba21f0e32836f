package baton.engine.replay;

import baton.engine.batch.BatchPart;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.scheduling.CutPoint;
import baton.engine.pending.PendingIndex;
import baton.engine.state.Overlay;
import baton.engine.state.Placement;
import baton.steps.program.Program;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Replays real batches on one thread, between make-believe workers with empty stores, only so that
 * the JVM loads and compiles the replay's code. Every call has an abort imposed on it, so none of
 * the application's code runs, and nothing outside this object is read or changed.
 */
public final class ReplayDrill {
  private static final Placement WORKERS = Placement.even(3);
  private static final byte[] IMPOSED_ERROR = "{}".getBytes(StandardCharsets.UTF_8);

  /** Its batches take this share of a budget, since the worker serves meanwhile. */
  private static final int DRILLS_IN_A_BUDGET = 8;

  private final Program program;
  private final Snapshot snapshot;
  private final long budgetBytes;
  private final List<LoggedBatch> batches = new ArrayList<>();
  private final Queue<Runnable> events = new ArrayDeque<>();
  private final List<ReplayMember> members = new ArrayList<>();
  private ReplayCoordinator coordinator;
  private int callCount;

  /** Blocks while it reads the first few of the batches after that snapshot. */
  public ReplayDrill(
      Program program, Snapshot snapshot, List<LoggedBatch> logged, Log log, long budgetBytes) {
    this.program = program;
    this.snapshot = snapshot;
    this.budgetBytes = budgetBytes;
    long roomBytes = budgetBytes / DRILLS_IN_A_BUDGET;
    for (LoggedBatch batch : logged) {
      roomBytes -= InputReader.memoryBytesOf(batch);
      if (roomBytes >= 0) {
        batches.add(withAborts(batch, log));
      }
    }
  }

  /** How many calls each {@link #run} goes through. */
  public int callCount() {
    return callCount;
  }

  public void run() {
    members.clear();
    for (int worker = 0; worker < WORKERS.workerCount(); worker++) {
      Overlay empty = new Overlay(_ -> null);
      ReplayOwner owner =
          new ReplayOwner(program.entityTypes(), empty, new PendingIndex(empty), () -> false);
      members.add(new ReplayMember(program, WORKERS, owner, 0, budgetBytes, new Wiring(worker)));
    }
    Wiring first = new Wiring(0);
    coordinator =
        new ReplayCoordinator(
            program,
            WORKERS,
            snapshot,
            batches,
            budgetBytes,
            budgetBytes,
            ReplayEnvironment.ANY,
            first,
            first);
    coordinator.start();
    while (events.poll() instanceof Runnable event) {
      event.run();
    }
  }

  private LoggedBatch withAborts(LoggedBatch logged, Log log) {
    List<Payload> parts = new ArrayList<>();
    for (byte[] bytes : Blobs.readPayloads(log, logged.parts())) {
      BatchPart part = BatchPart.decode(bytes);
      part.calls()
          .replaceAll(
              each ->
                  new BatchPart.LoggedCall(
                      each.group(), each.position(), each.call(), IMPOSED_ERROR));
      callCount += part.calls().size();
      parts.add(new Payload.InlinePayload(part.encodeBefore(logged.endPosition())));
    }
    return new LoggedBatch(
        logged.batch(),
        logged.endPosition(),
        parts,
        LoggedBatch.UNKNOWN_DIGEST,
        logged.memoryBytes(),
        logged.runner());
  }

  /** One queue carries every message and job, which keeps each link in order. */
  private final class Wiring implements ReplayMember.Ports, ReplayCoordinator.Listener {
    private final int self;

    Wiring(int self) {
      this.self = self;
    }

    @Override
    public void send(int worker, byte[] message) {
      events.add(() -> members.get(worker).receive(self, message));
    }

    @Override
    public void answer(int worker, byte[] message) {
      events.add(() -> coordinator.receive(message));
    }

    @Override
    public <T> void read(Function<Log, T> work, Consumer<T> done) {
      events.add(() -> done.accept(work.apply(null))); // All parts are inline by now.
    }

    @Override
    public void run(Supplier<Runnable> work) {
      events.add(() -> events.add(work.get()));
    }

    // Nobody wants the results, and no owner is ever full.

    @Override
    public void count(String counter, long amount) {}

    @Override
    public void paused(CutPoint at) {}

    @Override
    public void ended(CutPoint at) {}
  }
}
