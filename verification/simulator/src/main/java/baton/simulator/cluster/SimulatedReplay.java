package baton.simulator.cluster;

import static baton.simulator.cluster.LogOracle.require;

import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.scheduling.CutPoint;
import baton.engine.pending.PendingIndex;
import baton.engine.replay.KeptBatches;
import baton.engine.replay.ReplayCoordinator;
import baton.engine.replay.ReplayEnvironment;
import baton.engine.replay.ReplayMember;
import baton.engine.replay.ReplayOwner;
import baton.engine.run.KeptWork;
import baton.engine.state.Change;
import baton.engine.state.Overlay;
import baton.engine.state.Partitioner;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.steps.program.Program;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Drives a {@link ReplayCoordinator} on a map of stored forms, and delays each link at random. */
public final class SimulatedReplay implements ReplayCoordinator.Listener {
  private final SplittableRandom random;
  private final EventLoop eventLoop;
  private final long fingerprintKey;
  private final Map<StateKey, byte[]> stored;
  private final List<Overlay> overlays = new ArrayList<>();
  private final List<ReplayMember> members = new ArrayList<>();

  /** One between each two workers. That from a worker to itself has its jobs too. */
  private final List<Queue<Runnable>> links = new ArrayList<>();

  private CutPoint reached;
  private ReplayCoordinator replay;
  private BooleanSupplier crashes;

  private List<KeptWork> offered = List.of();
  private boolean hasEnded;
  private long heapBytes = Long.MAX_VALUE;

  /** The map holds the state at that point, and gets each snapshot and the final state. */
  public SimulatedReplay(
      EventLoop eventLoop,
      SplittableRandom random,
      Map<StateKey, byte[]> stored,
      long fingerprintKey,
      CutPoint start) {
    this.eventLoop = eventLoop;
    this.random = random;
    this.stored = stored;
    this.fingerprintKey = fingerprintKey;
    reached = start;
  }

  public void limitHeapsTo(long bytes) {
    heapBytes = bytes;
  }

  /** In the next run, each is offered by the worker of its index. */
  public void offer(List<KeptWork> works) {
    offered = works;
  }

  /** What the map holds. */
  public CutPoint reached() {
    return reached;
  }

  /**
   * Goes on from what the map holds, and returns whether it has come to the end of the batches.
   *
   * @param batches with their parts inline
   * @param fullBytes an owner wants a snapshot once it holds more changes than this
   * @param crashes is asked at each snapshot whether to stop there
   */
  public boolean run(
      Program program,
      List<LoggedBatch> batches,
      Placement placement,
      long budgetBytes,
      long fullBytes,
      BooleanSupplier crashes) {
    this.crashes = crashes;
    hasEnded = false;
    int ownerCount = placement.workerCount();
    overlays.clear();
    members.clear();
    links.clear();
    for (int owner = 0; owner < ownerCount; owner++) {
      Overlay overlay = new Overlay(key -> stored.get(StateKey.decode(key)), Partitioner.UNKEYED);
      overlays.add(overlay);
      members.add(
          new ReplayMember(
              program,
              placement,
              new ReplayOwner(
                  program.entityTypes(),
                  overlay,
                  new PendingIndex(overlay),
                  () -> overlay.unstoredBytes() > fullBytes),
              fingerprintKey,
              budgetBytes,
              new Ports(owner)));
    }
    while (links.size() < ownerCount * ownerCount) {
      links.add(new ArrayDeque<>());
    }
    replay =
        new ReplayCoordinator(
            program,
            placement,
            reached,
            fingerprintKey,
            batches.stream().filter(logged -> logged.endPosition() > reached.position()).toList(),
            budgetBytes,
            budgetBytes,
            ReplayEnvironment.ANY,
            new Ports(0),
            this);
    Map<Integer, KeptBatches.Offer> offers = new HashMap<>();
    for (int worker = 0; worker < offered.size(); worker++) {
      KeptWork work = offered.get(worker);
      members.get(worker).keep(work);
      offers.put(worker, new KeptBatches.Offer(work.seed(), work.keptFrom(), work.batches()));
    }
    offered = List.of();
    replay.start(offers);
    deliverAll();
    return hasEnded;
  }

  private void deliverAll() {
    while (links.stream().anyMatch(link -> !link.isEmpty())) {
      if (links.get(random.nextInt(links.size())).poll() instanceof Runnable event) {
        event.run();
      }
    }
    require(replay == null, "a serial replay hangs");
  }

  @Override
  public void count(String counter, long amount) {
    require(
        amount == 0 || !counter.equals("replays_over_budget"),
        "a replay held more than its budget");
    eventLoop.count(counter, amount);
  }

  @Override
  public void paused(CutPoint at) {
    eventLoop.count("serial_replay_cuts", 1);
    cut(at);
    if (!crashes.getAsBoolean()) {
      links.getLast().add(replay::resume);
    } else {
      replay.close();
      replay = null;
    }
  }

  @Override
  public void ended(CutPoint at) {
    eventLoop.count("serial_replays", 1);
    cut(at);
    hasEnded = true;
    replay = null;
  }

  private void cut(CutPoint at) {
    require(
        links.stream().allMatch(Queue::isEmpty), "a replay stops with a message or a job pending");
    require(at.timeMillis() >= reached.timeMillis(), "time went back in a replay");
    reached = at;
    for (Overlay overlay : overlays) {
      for (Change change : overlay.cut()) {
        stored.compute(StateKey.decode(change.key()), (_, _) -> change.value());
      }
      overlay.dropOldestCut();
    }
  }

  private final class Ports implements ReplayMember.Ports {
    private final int self;

    Ports(int self) {
      this.self = self;
    }

    Queue<Runnable> linkTo(int worker) {
      return links.get(self * members.size() + worker);
    }

    @Override
    public long heapBytes() {
      return heapBytes;
    }

    @Override
    public void send(int worker, byte[] message) {
      linkTo(worker).add(() -> members.get(worker).receive(self, message));
    }

    @Override
    public void answer(int worker, byte[] message) {
      linkTo(worker).add(() -> replay.receive(message));
    }

    @Override
    public <T> void read(Function<Log, T> work, Consumer<T> done) {
      linkTo(self).add(() -> done.accept(work.apply(null))); // Inline parts need no log.
    }

    @Override
    public void run(Supplier<Runnable> work) {
      linkTo(self).add(() -> linkTo(self).add(work.get()));
    }
  }
}
