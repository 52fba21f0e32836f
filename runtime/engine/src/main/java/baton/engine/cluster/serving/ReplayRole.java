package baton.engine.cluster.serving;

import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.scheduling.CutPoint;
import baton.engine.cluster.scheduling.SchedulerContext;
import baton.engine.replay.KeptBatches;
import baton.engine.replay.ReplayCoordinator;
import baton.engine.replay.ReplayEnvironment;
import baton.engine.replay.ReplayMember;
import baton.engine.replay.ReplayOwner;
import baton.engine.run.KeptWork;
import baton.engine.state.Placement;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Connects this worker's part in the replay to its network, its log and its thread for replays. One
 * worker, which the leader chooses, also has the coordinator.
 */
final class ReplayRole implements ReplayMember.Ports, ReplayCoordinator.Listener {
  private final SchedulerContext context;
  private final ActorPackets packets;
  private final Program program;
  private final Placement owners;
  private final long budgetBytes;
  private final ReplayMember member;
  private final List<LoggedBatch> batches = new ArrayList<>();

  /** Another lane's messages may overtake the word of where the replay starts. */
  private final List<Runnable> awaitingStart = new ArrayList<>();

  /** The state that the owners have as the replay begins. Null until it is known. */
  private CutPoint start;

  /** Null unless this worker is coordinating. */
  private ReplayCoordinator coordinator;

  /** Only the leader hears them, so a replay that another coordinates runs every batch. */
  private final Map<Integer, KeptBatches.Offer> offers = new TreeMap<>();

  private boolean isOutgrown;
  private boolean isClosed;

  ReplayRole(SchedulerContext context, ActorPackets packets, Program program, ReplayOwner owner) {
    this.context = context;
    this.packets = packets;
    this.program = program;
    owners = context.channel().roster().placement(context.snapshot().partitioner());
    budgetBytes = context.settings().tuning().budgetBytes();
    member =
        new ReplayMember(
            program, owners, owner, context.snapshot().fingerprintKey(), budgetBytes, this);
  }

  /** See {@link ReplayMember#keep}. */
  void keep(KeptWork offered) {
    member.keep(offered);
  }

  void offered(int worker, SchedulerControl.WorkOffered offer) {
    offers.put(worker, new KeptBatches.Offer(offer.seed(), offer.keptFrom(), offer.batches()));
  }

  void startAt(CutPoint at) {
    start = at;
    awaitingStart.forEach(Runnable::run);
    awaitingStart.clear();
  }

  void resumeAfterCut() {
    packets.sendToAll(new SchedulerControl.CutReplay());
    coordinator.resume();
  }

  /** Takes some of the batches that this worker is to coordinate, and starts after the last. */
  void add(SchedulerControl.ReplayBatches some) {
    if (start == null) {
      awaitingStart.add(() -> add(some));
      return;
    }
    batches.addAll(some.batches());
    if (some.isLast()) {
      coordinator =
          new ReplayCoordinator(
              program,
              owners,
              start,
              context.snapshot().fingerprintKey(),
              batches,
              budgetBytes,
              some.smallestBudgetBytes(),
              new ReplayEnvironment(
                  context.settings().process().replayOnAnyJdk()
                      ? ""
                      : context.ports().platform().environment(),
                  withEarlierReleases(some.foreignWorkers()),
                  context.settings().process().acceptReplayBefore()),
              this,
              this);
      batches.clear();
      coordinator.start(offers);
    }
  }

  /** Their lanes would not know which batches to leave to the coordinator. */
  private List<Integer> withEarlierReleases(List<Integer> foreignWorkers) {
    Roster roster = context.channel().roster();
    return IntStream.range(0, roster.size())
        .filter(
            worker ->
                foreignWorkers.contains(worker)
                    || roster.member(worker).newestVersion() < ClusterVersion.V0_4_1)
        .boxed()
        .toList();
  }

  void receiveAsMember(int from, byte[] message) {
    if (start == null) {
      awaitingStart.add(() -> receiveAsMember(from, message));
      return;
    }
    long startNanos = context.clock().monotonicNanos();
    member.receive(from, message);
    count("replay_work_nanos,part=owner", context.clock().monotonicNanos() - startNanos);
  }

  void receiveAsCoordinator(byte[] answer) {
    coordinator.receive(answer);
  }

  @Override
  public void answer(int worker, byte[] message) {
    packets.send(worker, ActorPackets.TO_REPLAY, message);
  }

  @Override
  public void count(String counter, long amount) {
    context.telemetry().count(counter, amount);
  }

  @Override
  public void paused(CutPoint at) {
    packets.sendToLeader(SchedulerControl.Replayed.of(at, /* hasEnded= */ false));
  }

  @Override
  public void differed(String how) {
    context.telemetry().notice(LifecycleEvent.REPLAY_DIFFERED, how);
  }

  boolean isOutgrown() {
    return isOutgrown;
  }

  @Override
  public void outgrown(CutPoint at) {
    isOutgrown = true;
    context
        .telemetry()
        .notice(
            LifecycleEvent.REPLAY_NEEDS_LARGER_WORKER,
            ("a request from position %d on ran on a larger worker, and does not fit this one's"
                    + " heap of %d MB. Nothing is lost, but nothing is served until a worker of"
                    + " that size starts")
                .formatted(at.position(), heapBytes() >> 20));
    packets.sendToLeader(SchedulerControl.Replayed.outgrownAt(at));
  }

  @Override
  public long heapBytes() {
    return context.ports().platform().heapBytes();
  }

  @Override
  public void ended(CutPoint at) {
    coordinator = null;
    packets.sendToLeader(SchedulerControl.Replayed.of(at, /* hasEnded= */ true));
  }

  @Override
  public void send(int worker, byte[] message) {
    packets.send(worker, ActorPackets.TO_REPLAY_OWNER, message);
  }

  @Override
  public <T> void read(Function<Log, T> work, Consumer<T> done) {
    Supplier<Runnable> reading =
        () -> {
          T result = work.apply(context.ports().log());
          return () -> done.accept(result);
        };
    context.jobs().insist(_ -> timed("replay_work_nanos,part=input", reading), Runnable::run);
  }

  /** A committed request cannot be quarantined, so one that fails here stops the process. */
  @Override
  public void run(Supplier<Runnable> work) {
    context
        .ports()
        .platform()
        .replay(() -> unlessClosed(timed("replay_work_nanos,part=calls", work)));
  }

  void close() {
    isClosed = true;
    member.close();
    if (coordinator != null) {
      coordinator.close();
    }
  }

  /** Runs on another thread, and returns an event that also counts the time. */
  private Runnable timed(String counter, Supplier<Runnable> work) {
    long startNanos = context.clock().monotonicNanos();
    Runnable event = work.get();
    long nanos = context.clock().monotonicNanos() - startNanos;
    return () -> {
      count(counter, nanos);
      event.run();
    };
  }

  private Runnable unlessClosed(Runnable event) {
    return () -> {
      if (!isClosed) {
        event.run();
      }
    };
  }
}
