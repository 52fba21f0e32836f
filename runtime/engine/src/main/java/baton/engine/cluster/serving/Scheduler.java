package baton.engine.cluster.serving;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlLogWriter;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.StreamOffsets;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.scheduling.CutPoint;
import baton.engine.cluster.scheduling.Ready;
import baton.engine.cluster.scheduling.SchedulerContext;
import baton.engine.cluster.scheduling.SchedulerMetrics;
import baton.engine.cluster.scheduling.SchedulerProgress;
import baton.engine.cluster.scheduling.SettledCut;
import baton.engine.cluster.support.ClusterClock;
import baton.engine.cluster.wire.Message;
import baton.engine.pending.PendingIndex;
import baton.engine.replay.ReplayOwner;
import baton.engine.run.KeptWork;
import baton.engine.run.VisitFailure;
import baton.engine.scheduler.Shard;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.PeerMemory;
import baton.engine.scheduler.common.SchedulerTuning;
import baton.engine.scheduler.wire.Envelope;
import baton.engine.scheduler.wire.Topology;
import baton.engine.settings.Tuning;
import baton.engine.state.Change;
import baton.engine.state.Overlay;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/**
 * One member's part in giving requests their positions, running them and committing them. It takes
 * that member from the replay to serving, and hands each packet to the part that it is for. It
 * handles no failures: when a link or a worker is lost, the next generation gets a new one, which
 * replays the committed requests from the last snapshot, or from a later {@link SettledCut}.
 *
 * <p>Only the worker's thread may call it. It says what the caller must do through {@link Ready}.
 */
public final class Scheduler {
  /** How many times {@code maxUncutBytes} the changes in memory may grow to. */
  private static final int FULL_FACTOR = 4;

  /** A host that is still in a long run by then offers nothing. */
  private static final long HAND_OVER_NANOS = 100_000_000;

  /**
   * What one generation's scheduler has learnt and computed, for the next. It can change only the
   * speed.
   */
  public static final class Legacy {
    public static final Legacy NONE = new Legacy(null, List.of(), null, null);

    /** Null if there is none. */
    private final Shard.Inheritance inheritance;

    /** Those of its generation, by whose numbers it names hosts. */
    private final List<ClusterMember> members;

    /** Null if there is none. */
    private final SettledCut lastCut;

    /** Null if there is none. */
    private final HandedWork work;

    private Legacy(
        Shard.Inheritance inheritance,
        List<ClusterMember> members,
        SettledCut lastCut,
        HandedWork work) {
      this.work = work;
      this.lastCut = lastCut;
      this.inheritance = inheritance;
      this.members = members;
    }

    private void passTo(Shard shard, Roster roster, List<Integer> near, long nowNanos) {
      if (inheritance != null) {
        int[] present = members.stream().mapToInt(roster.members()::indexOf).toArray();
        shard.inherit(inheritance, successors(present, near), nowNanos);
      }
    }

    /**
     * The objects of a member that has gone, or is no longer near, stay together at some other.
     * That is one which was near before, since the JVM of any other has not compiled a host's code.
     *
     * @param present the present number of each earlier member
     */
    static IntUnaryOperator successors(int[] present, List<Integer> near) {
      List<Integer> stillNear =
          near.stream()
              .filter(worker -> worker < present.length && near.contains(present[worker]))
              .map(worker -> present[worker])
              .toList();
      List<Integer> heirs = stillNear.isEmpty() ? near : stillNear;
      return worker ->
          present[worker] == Roster.NOBODY
                  || (near.contains(worker) && !near.contains(present[worker]))
              ? heirs.get(worker % heirs.size())
              : present[worker];
    }
  }

  private record Early(int from, Message.Packet packet) {}

  private final class Relayed implements PacketRelay.Receiver {
    @Override
    public void receive(int from, Message.Packet packet) {
      Scheduler.this.receive(from, packet);
    }

    @Override
    public void barriersArrived(int epoch, int count) {
      receive(context.channel().self(), packets.packetOfBarriers(epoch, count));
    }
  }

  private final SchedulerContext context;
  private final Set<String> suspectTypes;
  private final long maxUncutBytes;
  private final ActorPackets packets;
  private final Relayed relayed = new Relayed();
  private final TurnPacer pacer;
  private final Prices prices;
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

  private SchedulerControl.Serve served;

  /** That of an earlier generation, until this one serves. */
  private Legacy inherited = Legacy.NONE;

  /** The latest that this worker has heard of, in any generation. Null if there is none. */
  private SettledCut lastCut;

  /** Null unless this worker has offered that cut, and has not heard the leader's choice. */
  private Overlay offeredChanges;

  /** Null unless this worker has offered it, and its replay has not begun. */
  private KeptWork offeredWork;

  private boolean awaitsWork;

  /** Null on every worker but the leader. */
  private Ordering ordering;

  private long cutNumber;
  private long storedNumber;
  private long wantedCutNumber;
  private long replayStuckAt;
  private boolean allowsHeavy = true;
  private boolean wasFullOfChanges;
  private boolean hasEnded;

  /** For {@code suspectTypes}, see {@link ActorContext}. */
  public Scheduler(SchedulerContext context, Set<String> suspectTypes) {
    this.suspectTypes = suspectTypes;
    this.context = context;
    maxUncutBytes = context.settings().snapshots().maxUncutBytes();
    packets =
        new ActorPackets(context.channel(), context.settings().tuning().maxWorkersWithoutHubs());
    pacer = new TurnPacer(context.clock().monotonicNanos());
    prices =
        new Prices(
            1_000L * context.settings().process().frameMicros(),
            context.channel().tree().neighboursOf(context.channel().self()).size(),
            context.clock().monotonicNanos(),
            context.ports().platform().idleNanos());
    timer = new WakeTimer(context.jobs());
    overlay = new Overlay(context.ports().disk(), context.snapshot().partitioner());
    pending = new PendingIndex(overlay);
    cutNumber = context.snapshot().number();
    storedNumber = cutNumber;
  }

  /** Call it before this scheduler serves. */
  public void inherit(Legacy legacy) {
    inherited = legacy;
    lastCut = legacy.lastCut;
  }

  /**
   * For the next generation's, just before {@link #close}. It is empty after a failure that a
   * request may have caused.
   */
  public Legacy legacy() {
    if (hasEnded) {
      return Legacy.NONE;
    }
    return actors == null
        ? inherited
        : new Legacy(
            actors.shard().inheritance(),
            context.channel().roster().members(),
            lastCut,
            actors.handOver());
  }

  public Optional<SettledCut> lastCut() {
    return Optional.ofNullable(lastCut);
  }

  /**
   * Offers to start the replay at {@link #lastCut}, before this worker is restored.
   *
   * @param changes all that its partitions have at that cut, beyond the snapshot
   */
  public void offerLastCut(Overlay changes) {
    offeredChanges = changes;
    packets.sendTo(
        BroadcastTree.LEADER,
        new SchedulerControl.CutOffered(lastCut.at().position(), lastCut.at().digest()));
  }

  /**
   * Offers what this worker's last host has kept. If that takes a while, {@link #awaitsKeptWork}
   * says so until it calls back.
   */
  public void offerKeptWork(Runnable done) {
    if (inherited.work == null) {
      return;
    }
    awaitsWork = true;
    Consumer<Optional<KeptWork>> offer =
        work -> {
          if (awaitsWork && !hasEnded) {
            awaitsWork = false;
            work.filter(each -> !each.batches().isEmpty()).ifPresent(this::offer);
            done.run();
          }
        };
    inherited.work.await(offer);
    if (awaitsWork) {
      context.jobs().after(HAND_OVER_NANOS, () -> offer.accept(Optional.empty()));
    }
  }

  public boolean awaitsKeptWork() {
    return awaitsWork;
  }

  /** Says that this worker has its partitions and that code. Packets may arrive earlier. */
  public void restored(Program loaded) {
    program = loaded;
    packets.sendTo(BroadcastTree.LEADER, ownBudget());
  }

  /** Says that every member is restored. The replay begins, and {@link Ready.Serving} follows. */
  public void start() {
    replay =
        new ReplayRole(
            context,
            packets,
            program,
            new ReplayOwner(program.entityTypes(), overlay, pending, this::isFullOfChanges));
    replay.keep(offeredWork);
    offeredWork = null;
    if (offeredChanges == null) {
      replay.startAt(CutPoint.of(context.snapshot()));
    }
    receiveEarly();
  }

  /** What is to or from the leader goes first, and need not wait for a turn. */
  public void submit() {
    long beganNanos = context.clock().monotonicNanos();
    boolean isTurn = beganNanos >= pacer.nextTurnNanos();
    prices.advance(beganNanos, context.ports().platform().idleNanos());
    runUnlessEnded(() -> hurry(isTurn));
    packets.relay().flushUrgent(beganNanos, prices.packetNanos());
    if (isTurn) {
      runUnlessEnded(this::takeTurn);
      pacer.took(beganNanos, packets.relay().waitingCount(), prices);
    }
    long sendAtNanos =
        packets.relay().flush(context.clock().monotonicNanos(), prices.packetNanos());
    long nowNanos = context.clock().monotonicNanos();
    long dueNanos = actors == null || hasEnded ? ActorContext.NEVER : actors.wakeAtNanos(nowNanos);
    long workNanos = isTurn ? Math.min(dueNanos, sendAtNanos) : nowNanos;
    timer.wakeBy(Math.max(pacer.nextTurnNanos(), workNanos), nowNanos);
    boolean isInAHurry = actors != null && actors.isInAHurry(nowNanos);
    context.ports().platform().rest(isInAHurry ? 0 : pacer.restNanos(nowNanos));
  }

  /** Handles a packet from another member's scheduler. Each arrives once, and in order. */
  public void receive(int from, Message.Packet packet) {
    if (hasEnded) {
      return;
    } else if (packet.kind() == ActorPackets.BUNDLE) {
      packets.relay().receive(from, packet.payload(), relayed);
      return;
    } else if (replay == null) {
      early.add(new Early(from, packet));
      return;
    }
    switch (packet.kind()) {
      case ActorPackets.CONTROL -> handle(from, SchedulerControl.CODEC.decode(packet.bytes()));
      case ActorPackets.TO_REPLAY_OWNER -> {
        noteReplayStep();
        replay.receiveAsMember(from, packet.bytes());
      }
      case ActorPackets.TO_REPLAY -> {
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

  /** Says that a ping to another member took that long. */
  public void noteRoundTrip(long micros) {
    prices.noteRoundTrip(1_000 * micros);
  }

  public void tick() {
    if (actors != null) {
      actors.tick();
    }
    if (ordering != null) {
      ordering.tick();
    }
  }

  /**
   * Says that the disk has the oldest {@link Ready.Cut} that is still in memory, which has that
   * number.
   */
  public void stored(long number) {
    require(
        number == ++storedNumber && number <= cutNumber,
        "each cut is stored once, and in order",
        number);
    overlay.dropOldestCut();
  }

  /** While not allowed, requests that could fill the heap are handed back to their clients. */
  public void allowHeavyRequests(boolean allowed) {
    allowsHeavy = allowed;
  }

  /** Whether this member coordinates the replay, and has met a request that it cannot hold. */
  public boolean isReplayOutgrown() {
    return replay != null && replay.isOutgrown();
  }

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

  public SchedulerMetrics metrics() {
    Map<String, Long> totals = new HashMap<>();
    if (actors != null) {
      actors.addCountersTo(totals);
    }
    if (ordering != null) {
      ordering.addCountersTo(totals);
    }
    packets.addCountersTo(totals);
    return ActorMetrics.of(totals, actors == null ? List.of() : actors.contention());
  }

  /**
   * Makes this member the leader, before anything else is called. The manifests in the log's state
   * are what will be replayed.
   */
  public Ordering lead(
      ControlLogWriter controlLog,
      StreamOffsets streamOffsets,
      ControlLogState logState,
      ClusterClock clusterClock) {
    ordering =
        new Ordering(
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

  /** Frees what unfinished transactions hold. Nothing is ready afterwards. */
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
  private ActorContext contextFrom(SchedulerControl.Serve serve) {
    Tuning budgets = context.settings().tuning();
    SchedulerTuning tuning =
        SchedulerTuning.within(budgets).with(context.ports().platform().schedulerConstants());
    return new ActorContext(
        program,
        packets.topology(context.snapshot().partitioner(), serve.foreignWorkers()),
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
      packets.sendToLeader(new SchedulerControl.CutWanted(wantedCutNumber));
    }
    if (isFullOfChanges() != wasFullOfChanges) {
      wasFullOfChanges = !wasFullOfChanges;
      packets.sendToLeader(new SchedulerControl.FullOfChanges(wasFullOfChanges));
    }
  }

  private void handle(int from, SchedulerControl control) {
    switch (control) {
      case SchedulerControl.Serve serve -> serve(serve);
      case SchedulerControl.MemoryBudget budget -> ordering.heard(from, budget);
      case SchedulerControl.CutSettled settled -> lastCut = settled.in(context.channel().roster());
      case SchedulerControl.CutOffered offer -> ordering.offered(from, offer);
      case SchedulerControl.WorkOffered offer -> replay.offered(from, offer);
      case SchedulerControl.CutChosen(boolean isTaken) -> startReplay(isTaken);
      case SchedulerControl.ReplayBatches some -> replay.add(some);
      case SchedulerControl.Replayed replayed -> ordering.replayed(replayed);
      case SchedulerControl.ResumeReplay() -> replay.resumeAfterCut();
      case SchedulerControl.CutReplay() -> cut(overlay.cut());
      case SchedulerControl.Closed closed -> ordering.closed(from, closed);
      case SchedulerControl.Spooling _ -> {}
      case SchedulerControl.Backlog() -> heardOfBacklog();
      case SchedulerControl.HostsLoaded(int load) -> ordering.hostsLoaded(from, load);
      case SchedulerControl.CutWanted(long number) -> ordering.cutWanted(number);
      case SchedulerControl.FullOfChanges(boolean isFull) -> ordering.fullOfChanges(from, isFull);
    }
  }

  private void heardOfBacklog() {
    prices.heardOfBacklog(context.clock().monotonicNanos());
    if (ordering != null) {
      ordering.heardOfBacklog();
    }
  }

  private void offer(KeptWork work) {
    offeredWork = work;
    packets.sendTo(
        BroadcastTree.LEADER,
        new SchedulerControl.WorkOffered(work.seed(), work.keptFrom(), work.batches()));
  }

  private void startReplay(boolean isAtLastCut) {
    if (isAtLastCut) {
      overlay.takeOver(offeredChanges);
    }
    offeredChanges = null;
    replay.startAt(isAtLastCut ? lastCut.at() : CutPoint.of(context.snapshot()));
  }

  private void serve(SchedulerControl.Serve serve) {
    served = serve;
    replay.keep(null);
    int version = context.channel().roster().version();
    ActorContext own =
        contextFrom(serve)
            .withMessages(version >= ClusterVersion.V0_3_1, version >= ClusterVersion.V0_4_0);
    own = own.withPeers(peersIn(serve, own.topology())).withSuspectTypes(suspectTypes);
    actors =
        new MemberActors(
            context,
            own,
            serve.lastEpochId(),
            packets,
            overlay,
            pending,
            this::cut,
            this::fail,
            this::runUnlessEnded);
    inherited.passTo(
        actors.shard(),
        context.channel().roster(),
        packets.nearWorkers(),
        context.clock().monotonicNanos());
    inherited = Legacy.NONE;
    context.ready().accept(new Ready.Serving(serve.first().firstPosition(), pending));
    receiveEarly();
  }

  private PeerMemory peersIn(SchedulerControl.Serve serve, Topology topology) {
    long smallestBytes = serve.smallestHeapBytes();
    return new PeerMemory(
        ownBudget().isClearlyBelow(serve.largestBudgetBytes())
            ? OptionalInt.of(topology.slowHost(serve.largestWorker()))
            : OptionalInt.empty(),
        serve.lacksLargestWorker(),
        smallestBytes > 0
                && SchedulerControl.MemoryBudget.isClearlyBelow(
                    smallestBytes, ownBudget().heapBytes())
            ? smallestBytes
            : PeerMemory.NONE_SMALLER);
  }

  private SchedulerControl.MemoryBudget ownBudget() {
    return new SchedulerControl.MemoryBudget(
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
