package baton.engine.cluster.serving;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.batch.Batch;
import baton.engine.batch.IdRules;
import baton.engine.cluster.commit.ManifestWriter;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlLogWriter;
import baton.engine.cluster.control.LargestWorker;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.StreamOffsets;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.scheduling.CutPoint;
import baton.engine.cluster.scheduling.ExpiryHorizon;
import baton.engine.cluster.scheduling.OrderProgress;
import baton.engine.cluster.scheduling.Ready;
import baton.engine.cluster.scheduling.SchedulerContext;
import baton.engine.cluster.settings.BatchSettings;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.support.ClusterClock;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.Message;
import baton.engine.replay.InputReader;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.order.PositionSequencer;
import baton.engine.scheduler.wire.Envelope;
import baton.engine.scheduler.wire.Topology;
import baton.steps.release.CompilerRelease;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The leader's side of the scheduler. It has the committed batches replayed, and then has the
 * {@link PositionSequencer} place new ones and the {@link ManifestWriter} commit them.
 *
 * <p>It stops placing batches to drain, or while too much is in no snapshot. Those that have their
 * positions still close, at the latest when a deadline or a lease ends, so the snapshot can finish.
 */
public final class Ordering {
  private static final long STALLED_CUT_MILLIS = 50;
  private static final long STALLED_CUT_FACTOR = 4;

  private final SchedulerContext context;
  private final BatchSettings settings;
  private final WorkerClock clock;
  private final ActorPackets packets;
  private final Function<SchedulerControl.Serve, ActorContext> contextFrom;

  /** That of the code, which is known once this worker is restored. */
  private final Supplier<CompilerRelease> compiler;

  private final Consumer<SchedulerControl.ReplayBatches> replayHere;
  private final ClusterClock clusterClock;
  private final List<LoggedBatch> toReplay;
  private final ControlLogWriter controlLog;
  private final ManifestWriter manifests;
  private final ExpiryHorizon horizon;
  private final Periodic announcement;
  private final BatchDelays delays;
  private final HostDrain hostDrain;
  private final HostSpread spread;
  private final Periodic spreadPeriod;

  /** By worker, as far as they have been heard. */
  private final SortedMap<Integer, SchedulerControl.MemoryBudget> budgets = new TreeMap<>();

  private final CutOffers offers = new CutOffers();
  private long smallestHeapBytes = Long.MAX_VALUE;
  private boolean areAllStarted;

  /** Null until every member has been heard. */
  private EnvironmentChoice choice;

  /** Of those that are not foreign. */
  private int largestWorker;

  private LargestWorker largestKnownWorker;

  /** The worker that coordinates the replay. */
  private int replayer;

  private long replayStartNanos;

  /** Null until the replay has ended. */
  private PositionSequencer sequencer;

  private Topology topology;

  /** The state at the latest cut that has been reached, or where the replay has paused or ended. */
  private CutPoint reached;

  /** No batch from this position on is in that state. */
  private long reachedEnd;

  /** Null unless a cut waits for the batches before this position. */
  private Consumer<CutPoint> awaitingCut;

  private long cutPosition;
  private long cutAt;
  private long cutNumber;
  private long snapshotPosition;

  /** The end of the highest batch that has been placed. */
  private long placedEnd;

  // Positions that were given to requests: all, those before the latest cut, and before the
  // snapshot. A batch that has logged nothing counts as one.
  private long placedCount;
  private long cutCount;
  private long snapshotCount;
  private final Map<Long, Long> sizesOfOpenBatches = new HashMap<>();

  /** The workers that have no room for more changes until their disks have caught up. */
  private final BitSet fullWorkers = new BitSet();

  private boolean needsCut;
  private boolean isDraining;
  private boolean needsLargerWorker;

  Ordering(
      SchedulerContext context,
      ActorPackets packets,
      Function<SchedulerControl.Serve, ActorContext> contextFrom,
      Supplier<CompilerRelease> compiler,
      Consumer<SchedulerControl.ReplayBatches> replayHere,
      ControlLogWriter controlLog,
      StreamOffsets streamOffsets,
      ControlLogState logState,
      ClusterClock clusterClock) {
    this.context = context;
    this.packets = packets;
    this.contextFrom = contextFrom;
    this.compiler = compiler;
    this.replayHere = replayHere;
    this.clusterClock = clusterClock;
    this.controlLog = controlLog;
    largestKnownWorker = logState.largestWorker();
    settings = context.settings().batches();
    clock = context.clock();
    toReplay = new ArrayList<>(logState.batches());
    manifests = new ManifestWriter(context, controlLog, streamOffsets, logState, this::committed);
    Batch first = manifests.first();
    horizon =
        new ExpiryHorizon(
            1_000L * settings.keepRepliesSeconds(),
            first.idRules().horizonMillis(),
            first.timeMillis(),
            clock.realMillis());
    announcement = new Periodic(clock);
    hostDrain = new HostDrain(context.channel().roster().size());
    spreadPeriod = new Periodic(clock);
    spread = new HostSpread(context.channel().roster().size(), packets.nearWorkers());
    delays =
        new BatchDelays(context.telemetry(), context.channel().roster(), clock.monotonicNanos());
    Snapshot snapshot = context.snapshot();
    reached = CutPoint.of(snapshot);
    reachedEnd = first.firstPosition();
    placedEnd = first.firstPosition();
    snapshotPosition = snapshot.position();
    cutNumber = snapshot.number();
  }

  /** The earliest time that a new request may get. */
  public long firstTimeMillis() {
    return manifests.first().timeMillis();
  }

  /** Lets new requests run once the replay is over. Call it when every member has been started. */
  public void serve() {
    areAllStarted = true;
    replayIfReady();
  }

  void offered(int worker, SchedulerControl.CutOffered offer) {
    offers.add(worker, offer);
  }

  void heard(int worker, SchedulerControl.MemoryBudget budget) {
    budgets.put(worker, budget);
    if (budget.heapBytes() > 0) {
      smallestHeapBytes = Math.min(smallestHeapBytes, budget.heapBytes());
      manifests.tailBudget().fitHeap(smallestHeapBytes);
    }
    replayIfReady();
  }

  private void replayIfReady() {
    if (!areAllStarted || budgets.size() < context.channel().roster().size()) {
      return;
    }
    choice =
        EnvironmentChoice.among(
            budgets, toReplay.isEmpty() ? "" : toReplay.getLast().batch().environment());
    List<Integer> foreign = choice.foreignWorkers();
    noteForeignWorkers();
    largestWorker =
        budgets.keySet().stream()
            .filter(worker -> !foreign.contains(worker))
            .max(Comparator.comparingLong(worker -> budgets.get(worker).bytes()))
            .orElseThrow();
    noteLargestWorker();
    // A request that only the largest worker could run must be replayed there too.
    boolean isSmall =
        budgets.get(BroadcastTree.LEADER).isClearlyBelow(budgets.get(largestWorker).bytes());
    replayer =
        isSmall || foreign.contains(BroadcastTree.LEADER) ? largestWorker : BroadcastTree.LEADER;
    replayStartNanos = clock.monotonicNanos();
    long startPosition = chooseStart();
    if (!toReplay.isEmpty()) {
      context
          .telemetry()
          .count(
              "positions_replayed",
              toReplay.stream()
                  .mapToLong(
                      logged ->
                          logged.endPosition()
                              - Math.max(startPosition, logged.batch().firstPosition()))
                  .sum());
      context
          .telemetry()
          .notice(
              LifecycleEvent.REPLAYING,
              "positions %d to %d".formatted(startPosition, manifests.settledPosition()));
    }
    long smallest =
        budgets.values().stream()
            .mapToLong(SchedulerControl.MemoryBudget::bytes)
            .min()
            .orElseThrow();
    if (replayer != BroadcastTree.LEADER) {
      toReplay.forEach(
          logged ->
              packets.sendTo(
                  replayer,
                  new SchedulerControl.ReplayBatches(List.of(logged), false, smallest, foreign)));
      packets.sendTo(
          replayer, new SchedulerControl.ReplayBatches(List.of(), true, smallest, foreign));
    } else {
      replayHere.accept(
          new SchedulerControl.ReplayBatches(List.copyOf(toReplay), true, smallest, foreign));
    }
    toReplay.clear();
  }

  /** Returns where the replay starts, and leaves only the batches after that. */
  private long chooseStart() {
    OptionalLong cut = offers.choose(context.channel().roster().size(), toReplay);
    offers
        .workers()
        .forEach(each -> packets.sendTo(each, new SchedulerControl.CutChosen(cut.isPresent())));
    long start = cut.orElse(snapshotPosition);
    if (cut.isPresent()) {
      context
          .telemetry()
          .count("positions_spared", start - toReplay.getFirst().batch().firstPosition());
      context.telemetry().count("replays_from_a_cut", 1);
      toReplay.removeIf(logged -> logged.endPosition() <= start);
    }
    return start;
  }

  private void noteLargestWorker() {
    Roster roster = context.channel().roster();
    SortedMap<String, SchedulerControl.MemoryBudget> byName = new TreeMap<>();
    budgets.forEach((worker, budget) -> byName.put(roster.member(worker).name(), budget));
    LargestWorker next = LargestWorkerChoice.after(largestKnownWorker, byName);
    if (roster.version() >= ClusterVersion.V0_3_1 && !next.equals(largestKnownWorker)) {
      largestKnownWorker = next;
      controlLog.record(List.of(next), () -> {});
    }
    if (lacksLargestWorker()) {
      context
          .telemetry()
          .notice(
              LifecycleEvent.LARGEST_WORKER_AWAY,
              "a call that fits no other worker gets a 503 until %s runs calls again"
                  .formatted(largestKnownWorker.name()));
    }
  }

  /** Whether no member is as large as that one. */
  public boolean lacksLargestWorker() {
    return choice != null
        && budgets.get(largestWorker).isClearlyBelow(largestKnownWorker.budgetBytes());
  }

  /** Records that no worker is awaited, and calls back if and when that is committed. */
  public void forgetLargestWorker(Runnable committed) {
    largestKnownWorker = LargestWorker.NONE;
    controlLog.record(List.of(largestKnownWorker), committed);
  }

  /** The last that has been recorded. */
  public LargestWorker largestKnownWorker() {
    return largestKnownWorker;
  }

  private void noteForeignWorkers() {
    if (!choice.foreignWorkers().isEmpty()) {
      int example = choice.foreignWorkers().getFirst();
      context
          .telemetry()
          .notice(
              LifecycleEvent.MIXED_JDKS,
              "only the %d of %d workers on Java %s run calls; %s is on %s"
                  .formatted(
                      budgets.size() - choice.foreignWorkers().size(),
                      budgets.size(),
                      choice.environment(),
                      context.channel().roster().member(example).name(),
                      budgets.get(example).environment()));
    }
  }

  /** Gives out no more positions, so that a snapshot can hold everything. */
  public void drain() {
    isDraining = true;
  }

  /**
   * Likewise, since those workers have failed. Returns how long after the first such call the
   * failover had better wait, as things stand.
   */
  public long drainWithout(Set<Integer> failed) {
    drain();
    return context.channel().roster().version() >= ClusterVersion.V0_4_0
        ? hostDrain.patienceNanos(failed)
        : 0;
  }

  /**
   * Cuts a snapshot at a position of the scheduler's choice. Every member gets a {@link Ready.Cut}.
   * The callback comes once the requests before that position have run, which may be at once.
   */
  public void cut(long number, Consumer<CutPoint> callback) {
    needsCut = false;
    cutNumber = number;
    cutCount = placedCount;
    hostDrain.cut();
    if (sequencer == null) {
      packets.sendTo(replayer, new SchedulerControl.ResumeReplay());
      callback.accept(reached);
    } else {
      cutPosition = sequencer.cut();
      cutAt = clock.now();
      awaitingCut = callback;
      sendOutput();
      noteIfCutIsReached();
    }
  }

  /** Says that the snapshot at that position is committed. */
  public void snapshotted(long position) {
    manifests.snapshotted(position);
    snapshotPosition = position;
    snapshotCount = cutCount;
  }

  public OrderProgress progress() {
    boolean isReplaying = sequencer == null;
    boolean hasPlaced = placedEnd > manifests.first().firstPosition();
    return new OrderProgress(
        hasPlaced ? manifests.settledPosition() : reached.position(),
        manifests.settledPosition(),
        isReplaying,
        /* hasUncommitted= */ hasPlaced && manifests.settledPosition() < placedEnd,
        /* allowsCut= */ isReplaying ? needsCut : sequencer.allowsCut(),
        /* needsCut= */ needsCut
            || manifests.tailBudget().isHalfSpent()
            || 2 * (placedCount - snapshotCount) >= settings.maxUnsnapshotted(),
        /* isAllInSnapshot= */ !isReplaying
            && placedEnd == reachedEnd
            && reached.position() == snapshotPosition);
  }

  /** Whether the replay has met a request that no member can hold, and so will never end. */
  public boolean needsLargerWorker() {
    return needsLargerWorker;
  }

  /** It covers every manifest that has been recorded. */
  public Timeline timeline() {
    return manifests.timeline();
  }

  /** The settled batches that have any position from the latest snapshot's up to that one. */
  public List<LoggedBatch> batchesUpTo(long position) {
    return manifests.batchesUpTo(position);
  }

  void replayed(SchedulerControl.Replayed replayed) {
    reached = replayed.at();
    if (replayed.needsLargerWorker()) {
      needsLargerWorker = true;
      return;
    } else if (!replayed.hasEnded()) {
      needsCut = true;
      context.ready().accept(new Ready.Ran());
      return;
    }
    require(
        manifests.batchesUpTo(Long.MAX_VALUE).stream()
            .allMatch(logged -> logged.endPosition() <= reached.position()),
        "a replay ends after the last committed batch",
        reached);
    context.telemetry().count("replay_nanos", clock.monotonicNanos() - replayStartNanos);
    manifests.replayed(reached.digest(), choice.environment(), compiler.get());
    SchedulerControl.Serve serve =
        new SchedulerControl.Serve(
            manifests.first(),
            reached.position(),
            largestWorker,
            budgets.get(largestWorker).bytes(),
            choice.foreignWorkers(),
            lacksLargestWorker(),
            smallestHeapBytes,
            context.channel().roster().version() >= ClusterVersion.V0_4_0
                ? manifests.timeline().lastEpochId()
                : 0);
    ActorContext actors = contextFrom.apply(serve);
    sequencer = new PositionSequencer(actors);
    topology = actors.topology();
    packets.sendToAll(serve);
    if (packets.hasFarWorkers()) {
      tellOfHosts();
    }
  }

  void hostsLoaded(int worker, int load) {
    spread.heard(worker, load);
  }

  void heardOfBacklog() {
    spread.heardOfBacklog();
  }

  private void judgeSpread() {
    if (spread.endPeriod()) {
      context.telemetry().count("host_spread_changes", 1);
      tellOfHosts();
    }
  }

  private void tellOfHosts() {
    sequencer.useHosts(
        spread.isNear()
            ? packets.nearWorkers()
            : IntStream.range(0, topology.hostCount()).boxed().toList());
    sendOutput();
  }

  /** Only once it serves. */
  boolean isFor(Envelope envelope) {
    return envelope.to() == topology.sequencer();
  }

  void receive(Envelope envelope) {
    sequencer.receive(envelope);
  }

  void closed(int worker, SchedulerControl.Closed closed) {
    delays.closed(closed.firstPosition(), worker, clock.monotonicNanos());
    long size = sizesOfOpenBatches.remove(closed.firstPosition());
    if (closed.parts().isEmpty()) {
      // It adds nothing to a replay. If it counted in full, retries and strikes alone would keep
      // the cluster waiting for snapshots.
      placedCount -= size - 1;
      cutCount -= closed.firstPosition() < cutPosition ? size - 1 : 0;
    }
    boolean wasReserving = !sequencer.allowsCut();
    sequencer.reported(closed.firstPosition(), closed.answerCount());
    sendOutput();
    long[] sources = closed.sources().stream().mapToLong(Long::longValue).toArray();
    if (closed.isUnawaited() && closed.parts().isEmpty()) {
      manifests.reportedUnawaited(closed.firstPosition(), sources, closed.digest(), 1 + worker);
    } else {
      manifests.reported(
          closed.firstPosition(),
          sources,
          closed.parts(),
          closed.digest(),
          InputReader.memoryBytesFor(closed.plainBytes()),
          1 + worker);
    }
    if (wasReserving) {
      context
          .ready()
          .accept(new Ready.Ran()); // A snapshot that is due goes before the next reservation.
    }
  }

  void tick() {
    manifests.tick();
    if (sequencer != null
        && packets.hasFarWorkers()
        && spreadPeriod.isDue(HostSpread.REPORT_MILLIS)) {
      judgeSpread();
    }
  }

  void fullOfChanges(int worker, boolean isFull) {
    require(
        fullWorkers.get(worker) != isFull, "a worker reports only a change of its room", worker);
    fullWorkers.set(worker, isFull);
  }

  void cutWanted(long number) {
    if (number > cutNumber) {
      needsCut = true;
      context.ready().accept(new Ready.Ran());
    }
  }

  /**
   * Ends a run of events. A reservation is never left waiting for luggage in batches that are not
   * placed.
   */
  void advance() {
    boolean isPaused =
        isDraining
            || needsCut
            || !fullWorkers.isEmpty()
            || manifests.tailBudget().isSpent()
            || placedCount - snapshotCount >= maxUnsnapshotted();
    if (sequencer == null || !sequencer.hasSeals() || (isPaused && sequencer.allowsCut())) {
      return;
    }
    long timeMillis = clusterClock.millis();
    if (announcement.isDue(Settings.TICK_MILLIS)) {
      context.channel().send(BroadcastTree.LEADER, new Message.Clock(timeMillis));
    }
    sequencer.place(
        timeMillis,
        new IdRules(horizon.advance(timeMillis, clock.realMillis()), settings.datedIdsOnly()),
        manifests.clockPosition());
    sendOutput();
  }

  /**
   * A cut waits for the positions before it, and an overdue request may keep one until a request
   * that has none yet has run. So a cut that stalls leaves room for more.
   */
  private long maxUnsnapshotted() {
    boolean hasStalled = awaitingCut != null && clock.now() - cutAt >= STALLED_CUT_MILLIS;
    return (hasStalled ? STALLED_CUT_FACTOR : 1L) * settings.maxUnsnapshotted();
  }

  void addCountersTo(Map<String, Long> totals) {
    if (sequencer != null) {
      sequencer.counters().addTo(totals);
    }
  }

  private void sendOutput() {
    PositionSequencer.Output output = sequencer.take();
    for (PositionSequencer.Range range : output.ranges()) {
      long firstPosition = range.batch().firstPosition();
      manifests.placed(range.batch(), range.endPosition());
      placedEnd = Math.max(placedEnd, range.endPosition());
      if (range.isVoid()) {
        manifests.reported(firstPosition, new long[0], List.of(), 0, 0, LoggedBatch.UNKNOWN_RUNNER);
      } else {
        delays.placed(firstPosition, clock.monotonicNanos());
        if (!topology.isShard(range.sealer()) && !topology.isSlowHost(range.sealer())) {
          hostDrain.placed(range.sealer() - topology.host(0), firstPosition, range.endPosition());
        }
        placedCount += range.endPosition() - firstPosition;
        sizesOfOpenBatches.put(firstPosition, range.endPosition() - firstPosition);
        context.telemetry().count("batches_opened", 1);
        context.telemetry().count("positions_opened", range.endPosition() - firstPosition);
      }
    }
    packets.send(output.envelopes());
  }

  private void committed(Manifest manifest) {
    delays.committed(manifest, clock.monotonicNanos());
    hostDrain.committed(manifest);
    sequencer.committed(
        manifest.settledPosition(),
        manifest.batches().stream().mapToLong(Manifest.Listed::firstPosition).toArray());
    sendOutput();
    noteIfCutIsReached();
    context.ready().accept(new Ready.Committed());
    context.ready().accept(new Ready.Ran());
  }

  /**
   * A cut with no batch since the last has that one's state, whatever positions a restore has
   * skipped.
   */
  private void noteIfCutIsReached() {
    if (awaitingCut == null
        || (cutPosition > reachedEnd && manifests.settledPosition() < cutPosition)) {
      return;
    } else if (cutPosition > reachedEnd) {
      LoggedBatch last = manifests.batchesUpTo(cutPosition).getLast();
      reached =
          new CutPoint(
              cutPosition,
              last.batch().timeMillis(),
              last.batch().idRules().horizonMillis(),
              last.digest());
      reachedEnd = cutPosition;
      if (context.channel().roster().version() >= ClusterVersion.V0_4_0) {
        packets.sendToAll(SchedulerControl.CutSettled.of(cutNumber, snapshotPosition, reached));
      }
    }
    Consumer<CutPoint> callback = awaitingCut;
    awaitingCut = null;
    callback.accept(reached);
  }
}
