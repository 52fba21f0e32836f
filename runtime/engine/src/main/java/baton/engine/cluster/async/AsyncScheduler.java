package baton.engine.cluster.async;

import static baton.engine.async.common.Invariants.require;

import baton.engine.async.common.AsyncContext;
import baton.engine.async.common.AsyncTuning;
import baton.engine.async.common.PeerMemory;
import baton.engine.async.wire.Envelope;
import baton.engine.async.wire.Topology;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlLogWriter;
import baton.engine.cluster.control.StreamOffsets;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.scheduling.Ordering;
import baton.engine.cluster.scheduling.Ready;
import baton.engine.cluster.scheduling.Scheduler;
import baton.engine.cluster.scheduling.SchedulerContext;
import baton.engine.cluster.scheduling.SchedulerMetrics;
import baton.engine.cluster.scheduling.SchedulerProgress;
import baton.engine.cluster.support.ClusterClock;
import baton.engine.cluster.wire.Message;
import baton.engine.pending.PendingIndex;
import baton.engine.replay.ReplayOwner;
import baton.engine.run.VisitFailure;
import baton.engine.settings.Tuning;
import baton.engine.state.Change;
import baton.engine.state.Overlay;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;

/**
 * The scheduler in which no step waits for every worker. This class takes one member from the
 * replay to serving, and hands each packet to the part that it is for.
 */
public final class AsyncScheduler implements Scheduler {
  /** How many times {@code maxUncutBytes} the changes in memory may grow to. */
  private static final int FULL_FACTOR = 4;

  private record Early(int from, Message.Packet packet) {}

  private final class Relayed implements PacketRelay.Receiver {
    @Override
    public void receive(int from, Message.Packet packet) {
      AsyncScheduler.this.receive(from, packet);
    }

    @Override
    public void marked(int epoch, int count) {
      receive(context.channel().self(), packets.packetOfMarks(epoch, count));
    }
  }

  private final SchedulerContext context;
  private final Set<String> suspectTypes;
  private final long maxUncutBytes;
  private final AsyncPackets packets;
  private final Relayed relayed = new Relayed();
  private final TurnPacer pacer;
  private final WakeTimer timer;
  private final Overlay overlay;
  private final PendingIndex pending;

  /** Packets take a shorter way than the word to start, and other members may serve first. */
  private List<Early> early = new ArrayList<>();

  /** Null until this worker is restored. */
  private Program program;

  /** Null until it is started. */
  private ReplayRole replay;

  /** Null until it serves. */
  private MemberActors actors;

  private AsyncControl.Serve served;

  /** Null on every worker but the leader. */
  private AsyncOrdering ordering;

  private long cutNumber;
  private long storedNumber;
  private long wantedCutNumber;
  private long replayStuckAt;
  private boolean allowsHeavy = true;
  private boolean wasFullOfChanges;
  private boolean hasEnded;

  /** For {@code suspectTypes}, see {@link AsyncContext}. */
  public AsyncScheduler(SchedulerContext context, Set<String> suspectTypes) {
    this.suspectTypes = suspectTypes;
    this.context = context;
    maxUncutBytes = context.settings().snapshots().maxUncutBytes();
    packets =
        new AsyncPackets(context.channel(), context.settings().tuning().maxWorkersWithoutHubs());
    pacer =
        new TurnPacer(
            1_000L * context.settings().process().frameMicros(), context.clock().monotonicNanos());
    timer = new WakeTimer(context.jobs());
    overlay = new Overlay(context.ports().disk());
    pending = new PendingIndex(overlay);
    cutNumber = context.snapshot().number();
    storedNumber = cutNumber;
  }

  @Override
  public void restored(Program loaded) {
    program = loaded;
    packets.sendTo(BroadcastTree.LEADER, ownBudget());
  }

  @Override
  public void start() {
    replay =
        new ReplayRole(
            context,
            packets,
            program,
            new ReplayOwner(program.entityTypes(), overlay, pending, this::isFullOfChanges));
    receiveEarly();
  }

  /** What is to or from the leader goes first, and need not wait for a turn. */
  @Override
  public void submit() {
    long beganNanos = context.clock().monotonicNanos();
    boolean isTurn = beganNanos >= pacer.nextTurnNanos();
    runUnlessEnded(() -> hurry(isTurn));
    packets.relay().flushUrgent(beganNanos, pacer.urgentGapNanos());
    if (isTurn) {
      runUnlessEnded(this::takeTurn);
      pacer.took(beganNanos, packets.relay().flush());
    }
    long nowNanos = context.clock().monotonicNanos();
    long dueNanos = actors == null || hasEnded ? AsyncContext.NEVER : actors.wakeAtNanos(nowNanos);
    boolean isDone = isTurn && packets.relay().isEmpty();
    timer.wakeBy(Math.max(pacer.nextTurnNanos(), isDone ? dueNanos : nowNanos), nowNanos);
    boolean isInAHurry = actors != null && actors.isInAHurry(nowNanos);
    context.ports().platform().rest(isInAHurry ? 0 : pacer.restNanos(nowNanos));
  }

  @Override
  public void receive(int from, Message.Packet packet) {
    if (hasEnded) {
      return;
    } else if (packet.kind() == AsyncPackets.BUNDLE) {
      packets.relay().receive(from, packet.payload(), relayed);
      return;
    } else if (replay == null) {
      early.add(new Early(from, packet));
      return;
    }
    switch (packet.kind()) {
      case AsyncPackets.CONTROL -> handle(from, AsyncControl.CODEC.decode(packet.bytes()));
      case AsyncPackets.TO_REPLAY_OWNER -> {
        noteReplayStep();
        replay.receiveAsMember(from, packet.bytes());
      }
      case AsyncPackets.TO_REPLAY -> {
        noteReplayStep();
        replay.receiveAsCoordinator(packet.bytes());
      }
      default -> {
        if (actors == null) {
          early.add(new Early(from, packet));
        } else {
          deliver(packets.envelopeOf(from, packet));
        }
      }
    }
  }

  @Override
  public void tick() {
    if (actors != null) {
      actors.tick();
    }
    if (ordering != null) {
      ordering.hedgeSlowAppends();
    }
  }

  @Override
  public void stored(long number) {
    require(
        number == ++storedNumber && number <= cutNumber,
        "each cut is stored once, and in order",
        number);
    overlay.dropOldestCut();
  }

  @Override
  public void allowHeavyRequests(boolean allowed) {
    allowsHeavy = allowed;
  }

  @Override
  public boolean isReplayOutgrown() {
    return replay != null && replay.isOutgrown();
  }

  @Override
  public SchedulerProgress progress() {
    if (actors == null) {
      return new SchedulerProgress(0, 0, 0, 0, replayStuckAt);
    }
    long settled = actors.shard().settledPosition();
    long timeMillis = actors.shard().timeMillis();
    long end = actors.shard().positionAfterCommitted();
    // After a restore, the first position lies beyond all that has run.
    long ran = end > served.first().firstPosition() ? end : served.replayedPosition();
    return new SchedulerProgress(ran, timeMillis, settled, timeMillis, replayStuckAt);
  }

  @Override
  public SchedulerMetrics metrics() {
    Map<String, Long> totals = new HashMap<>();
    if (actors != null) {
      actors.addCountersTo(totals);
    }
    if (ordering != null) {
      ordering.addCountersTo(totals);
    }
    packets.addCountersTo(totals);
    return AsyncMetrics.of(totals, actors == null ? List.of() : actors.contention());
  }

  @Override
  public Ordering lead(
      ControlLogWriter controlLog,
      StreamOffsets streamOffsets,
      ControlLogState logState,
      ClusterClock clusterClock) {
    ordering =
        new AsyncOrdering(
            context,
            packets,
            this::contextFrom,
            () -> program.compiler(),
            batches -> replay.add(batches),
            controlLog,
            streamOffsets,
            logState,
            clusterClock);
    return ordering;
  }

  @Override
  public void close() {
    hasEnded = true;
    if (replay != null) {
      replay.close();
    }
    if (actors != null) {
      actors.close();
    }
  }

  /** Only once this worker is restored. */
  private AsyncContext contextFrom(AsyncControl.Serve serve) {
    Tuning budgets = context.settings().tuning();
    AsyncTuning tuning =
        AsyncTuning.within(budgets).with(context.ports().platform().schedulerConstants());
    return new AsyncContext(
        program,
        packets.topology(serve.foreignWorkers()),
        tuning,
        budgets,
        serve.first(),
        context.snapshot().fingerprintKey());
  }

  /** Hosts start before a turn, so that they work beside the shard. */
  private void hurry(boolean isTurn) {
    advanceUntilQuiet(/* isTurn= */ false);
    if (isTurn && actors != null) {
      actors.beginTurn();
    }
    startHosts();
  }

  private void takeTurn() {
    if (actors != null) {
      actors.admit();
    }
    advanceUntilQuiet(/* isTurn= */ true);
    startHosts();
  }

  private void advanceUntilQuiet(boolean isTurn) {
    do {
      advance(isTurn);
    } while (packets.deliverOwn(packet -> receive(context.channel().self(), packet)));
  }

  private void startHosts() {
    if (actors != null && !hasEnded) {
      actors.startHosts(allowsHeavy);
    }
  }

  private void advance(boolean isTurn) {
    if (actors != null && !hasEnded) {
      actors.advanceShard(isTurn);
      reportChanges();
    }
    if (ordering != null && !hasEnded) {
      ordering.advance();
    }
  }

  private void reportChanges() {
    if (overlay.uncutBytes() > maxUncutBytes && wantedCutNumber <= cutNumber) {
      wantedCutNumber = cutNumber + 1;
      packets.sendToLeader(new AsyncControl.CutWanted(wantedCutNumber));
    }
    if (isFullOfChanges() != wasFullOfChanges) {
      wasFullOfChanges = !wasFullOfChanges;
      packets.sendToLeader(new AsyncControl.FullOfChanges(wasFullOfChanges));
    }
  }

  private void handle(int from, AsyncControl control) {
    switch (control) {
      case AsyncControl.Serve serve -> serve(serve);
      case AsyncControl.MemoryBudget budget -> ordering.heard(from, budget);
      case AsyncControl.ReplayBatches some -> replay.add(some);
      case AsyncControl.Replayed replayed -> ordering.replayed(replayed);
      case AsyncControl.ResumeReplay() -> replay.resumeAfterCut();
      case AsyncControl.CutReplay() -> cut(overlay.cut());
      case AsyncControl.Closed closed -> ordering.closed(from, closed);
      case AsyncControl.CutWanted(long number) -> ordering.cutWanted(number);
      case AsyncControl.FullOfChanges(boolean isFull) -> ordering.fullOfChanges(from, isFull);
    }
  }

  private void serve(AsyncControl.Serve serve) {
    served = serve;
    int version = context.channel().roster().version();
    AsyncContext own =
        contextFrom(serve).withQueuesHeavyAtOrigins(version >= ClusterVersion.V0_3_1);
    own = own.withPeers(peersIn(serve, own.topology())).withSuspectTypes(suspectTypes);
    actors =
        new MemberActors(
            context, own, packets, overlay, pending, this::cut, this::fail, this::runUnlessEnded);
    context.ready().accept(new Ready.Serving(serve.first().firstPosition(), pending));
    receiveEarly();
  }

  private PeerMemory peersIn(AsyncControl.Serve serve, Topology topology) {
    long smallestBytes = serve.smallestHeapBytes();
    return new PeerMemory(
        ownBudget().isClearlyBelow(serve.largestBudgetBytes())
            ? OptionalInt.of(topology.slowHost(serve.largestWorker()))
            : OptionalInt.empty(),
        serve.lacksLargestWorker(),
        smallestBytes > 0
                && AsyncControl.MemoryBudget.isClearlyBelow(smallestBytes, ownBudget().heapBytes())
            ? smallestBytes
            : PeerMemory.NONE_SMALLER);
  }

  private AsyncControl.MemoryBudget ownBudget() {
    return new AsyncControl.MemoryBudget(
        context.settings().tuning().budgetBytes(),
        context.ports().platform().environment(),
        context.ports().platform().heapBytes());
  }

  private void receiveEarly() {
    List<Early> held = early;
    early = new ArrayList<>();
    held.forEach(each -> receive(each.from, each.packet));
  }

  private void deliver(Envelope envelope) {
    try {
      if (ordering != null && ordering.isFor(envelope)) {
        ordering.receive(envelope);
      } else {
        actors.receive(envelope);
      }
    } catch (VisitFailure failure) {
      fail(failure);
    }
  }

  private void runUnlessEnded(Runnable event) {
    try {
      if (!hasEnded) {
        event.run();
      }
    } catch (VisitFailure failure) {
      fail(failure);
    }
  }

  private void cut(List<Change> changes) {
    context.ready().accept(new Ready.Cut(++cutNumber, changes));
  }

  private boolean isFullOfChanges() {
    long heldBackBytes = actors == null ? 0 : actors.shard().heldBackBytes();
    return (overlay.unstoredBytes() + heldBackBytes) / FULL_FACTOR > maxUncutBytes;
  }

  private void noteReplayStep() {
    replayStuckAt = context.clock().now() + context.settings().membership().stuckMillis();
  }

  private void fail(VisitFailure failure) {
    if (!hasEnded) {
      hasEnded = true;
      context.ready().accept(new Ready.Failed(failure));
    }
  }
}
