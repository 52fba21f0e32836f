package baton.engine.cluster.batching;

import baton.engine.batch.Batch;
import baton.engine.batch.IdRules;
import baton.engine.cluster.commit.ManifestWriter;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlLogWriter;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.StreamOffsets;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.port.DelayKind;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.scheduling.ExpiryHorizon;
import baton.engine.cluster.scheduling.OrderProgress;
import baton.engine.cluster.scheduling.Ordering;
import baton.engine.cluster.scheduling.Ready;
import baton.engine.cluster.scheduling.SchedulerContext;
import baton.engine.cluster.settings.BatchSettings;
import baton.engine.cluster.support.ClusterClock;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.schedule.BatchResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The leader's part in batches. It decides when to open each and gives it its time, but never sees
 * the requests. Once a batch has run and all its input is in the log, it records the manifest, and
 * when that is committed it tells the workers that they may reply.
 */
public final class Sequencer implements Ordering {
  private static final int REQUESTS_FOR_A_GAP_MILLI = 100;

  /** A batch whose parts are on their way to the log. */
  private static final class Unlogged {
    final List<Payload> parts = new ArrayList<>();
    int loggedParts;

    // Set once the batch has finished running on the leader.
    BatchResult batchResult;
    long settledNanos;
  }

  private record Uncommitted(long settledNanos, long loggedNanos) {}

  private final BatchSettings settings;
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final ClusterClock clusterClock;
  private final Jobs jobs;
  private final MemberChannel channel;
  private final BatchChannel batches;
  private final Consumer<Ready> ready;
  private final ManifestWriter manifests;
  private final ReplayPlan replay;

  /** Where each replay ends, for those that have not. */
  private final Queue<Long> replayEnds = new ArrayDeque<>();

  private final Batch firstServed;
  private final ExpiryHorizon horizon;
  private final TreeMap<Long, Unlogged> unlogged = new TreeMap<>();
  private final Map<Long, Consumer<CutPoint>> awaitedByNumber = new HashMap<>();
  private final Queue<Uncommitted> uncommitted = new ArrayDeque<>();

  /** The positions that batches have left out since the last snapshot. */
  private final TreeMap<Long, Long> skippedByEndPosition = new TreeMap<>();

  // Batches are numbered from one in each generation, the replayed ones first.
  private long openedNumber;
  private long closingNumber;
  private long settledNumber;
  private long durableNumber;
  private long cutNumber;
  private long wantedAfterNumber = -1;

  private CutPoint settled;
  private long snapshotPosition;
  private long lastBatchSize;
  private boolean leavingGap;
  private boolean allowed;
  private boolean needsCut;

  public Sequencer(
      SchedulerContext context,
      BatchChannel batches,
      ControlLogWriter controlLog,
      StreamOffsets streamOffsets,
      ControlLogState logState,
      ClusterClock clusterClock) {
    this.clusterClock = clusterClock;
    this.batches = batches;
    settings = context.settings().batches();
    clock = context.clock();
    telemetry = context.telemetry();
    jobs = context.jobs();
    channel = context.channel();
    ready = context.ready();
    manifests = new ManifestWriter(context, controlLog, streamOffsets, logState, this::committed);
    Snapshot snapshot = context.snapshot();
    settled =
        new CutPoint(
            snapshot.position(),
            snapshot.timeMillis(),
            snapshot.horizonMillis(),
            snapshot.digest());
    snapshotPosition = snapshot.position();
    firstServed = manifests.first();
    horizon =
        new ExpiryHorizon(
            1_000L * settings.keepRepliesSeconds(),
            firstServed.idRules().horizonMillis(),
            firstServed.timeMillis(),
            clock.realMillis());
    replay = new ReplayPlan(logState, snapshot);
    List<BatchMessage.Replay> replays = replay.replays();
    replays.forEach(each -> batches.send(BroadcastTree.LEADER, each));
    replays.forEach(each -> replayEnds.add(each.endPosition()));
    openedNumber = replays.size();
    durableNumber = replays.size();
    if (isReplaying()) {
      // A restore leaves a gap between two replays.
      telemetry.count(
          "positions_replayed",
          replays.stream().mapToLong(each -> each.endPosition() - each.firstPosition()).sum());
      telemetry.notice(
          LifecycleEvent.REPLAYING,
          "positions %d to %d".formatted(snapshotPosition, manifests.settledPosition()));
    }
  }

  @Override
  public long firstTimeMillis() {
    return firstServed.timeMillis();
  }

  @Override
  public Timeline timeline() {
    return manifests.timeline();
  }

  @Override
  public OrderProgress progress() {
    return new OrderProgress(
        settled.position(),
        manifests.settledPosition(),
        isReplaying(),
        /* hasUncommitted= */ hasUndurableBatches(),
        /* allowsCut= */ needsCut || !isReplaying(),
        /* needsCut= */ needsCut || 2 * unsnapshottedCount() >= settings.maxUnsnapshotted(),
        /* isAllInSnapshot= */ settledNumber == openedNumber
            && settled.position() == snapshotPosition);
  }

  @Override
  public void serve() {
    batches.send(BroadcastTree.LEADER, new BatchMessage.StartServing(firstServed));
    allowed = true;
    openIfDue();
  }

  @Override
  public void drain() {
    allowed = false;
  }

  private boolean isReplaying() {
    return !replayEnds.isEmpty();
  }

  private boolean hasUndurableBatches() {
    return durableNumber < openedNumber;
  }

  /** Some worker has work that the batches opened up to that one will not take. */
  public void wanted(long afterNumber) {
    wantedAfterNumber = Math.max(wantedAfterNumber, afterNumber);
    openIfDue();
  }

  /** The running batch is nearly done, so the next can be announced meanwhile. */
  public void closing() {
    closingNumber = settledNumber + 1;
    openIfDue();
  }

  public void settled(BatchResult batchResult) {
    boolean isReplay = isReplaying();
    if (!isReplay) {
      settledNumber++;
    } else if (batchResult.endPosition() == replayEnds.element()) {
      replayEnds.remove();
      settledNumber++;
    }
    closingNumber = settledNumber;
    long skipped = batchResult.totals().skippedPositions();
    if (skipped > 0) {
      skippedByEndPosition.put(batchResult.endPosition(), skipped);
    }
    if (!isReplay && batchResult.batch().firstPosition() == firstServed.firstPosition()) {
      manifests.replayed(settled.digest());
    }
    long firstPosition = isReplay ? settled.position() : batchResult.batch().firstPosition();
    lastBatchSize = batchResult.endPosition() - firstPosition - skipped;
    settled =
        new CutPoint(
            batchResult.endPosition(),
            batchResult.batch().timeMillis(),
            Math.max(settled.horizonMillis(), batchResult.batch().idRules().horizonMillis()),
            settled.digest() + batchResult.totals().digest());
    if (isReplay) {
      replay.check(batchResult);
    } else {
      telemetry.count("positions_opened", lastBatchSize);
      Unlogged batch =
          unlogged.computeIfAbsent(batchResult.batch().firstPosition(), _ -> new Unlogged());
      batch.batchResult = batchResult;
      batch.settledNanos = clock.monotonicNanos();
      recordWholeBatches();
    }
    needsCut |= batchResult.totals().needsSnapshot() && (isReplay || cutNumber < settledNumber);
    if (awaitedByNumber.remove(settledNumber) instanceof Consumer<CutPoint> waiting) {
      waiting.accept(settled);
    }
    openIfDue();
  }

  @Override
  public List<LoggedBatch> batchesUpTo(long position) {
    return manifests.batchesUpTo(position);
  }

  @Override
  public void snapshotted(long position) {
    manifests.snapshotted(position);
    skippedByEndPosition.headMap(position, true).clear();
    snapshotPosition = position;
    openIfDue();
  }

  private long unsnapshottedCount() {
    long skipped = skippedByEndPosition.values().stream().mapToLong(Long::longValue).sum();
    return settled.position() - snapshotPosition - skipped;
  }

  /** It cuts after the batches opened so far, or where a replay has stopped. */
  @Override
  public void cut(long number, Consumer<CutPoint> reached) {
    batches.send(BroadcastTree.LEADER, new BatchMessage.CutSnapshot(number));
    needsCut = false;
    cutNumber = openedNumber;
    if (settledNumber == openedNumber || isReplaying()) {
      reached.accept(settled);
    } else {
      awaitedByNumber.put(openedNumber, reached);
    }
    openIfDue();
  }

  public void logged(BatchMessage.Logged logged) {
    Unlogged batch = unlogged.computeIfAbsent(logged.batchStart(), _ -> new Unlogged());
    if (!(logged.parts() instanceof Payload.InlinePayload(byte[] bytes) && bytes.length == 0)) {
      batch.parts.add(logged.parts());
    }
    batch.loggedParts += logged.partCount();
    recordWholeBatches();
  }

  /** Each batch may have read from the one before, so they are committed in order. */
  private void recordWholeBatches() {
    while (!unlogged.isEmpty()) {
      Unlogged whole = unlogged.firstEntry().getValue();
      if (whole.batchResult == null
          || whole.loggedParts < InputAppender.PARTS_FROM_A_WORKER * channel.roster().size()) {
        return;
      }
      unlogged.pollFirstEntry();
      BatchResult result = whole.batchResult;
      long firstPosition = result.batch().firstPosition();
      uncommitted.add(new Uncommitted(whole.settledNanos, clock.monotonicNanos()));
      manifests.placed(result.batch(), result.endPosition());
      manifests.reported(
          firstPosition,
          new long[] {firstPosition - 1},
          whole.parts,
          result.totals().digest(),
          result.totals().memoryBytes(),
          LoggedBatch.UNKNOWN_RUNNER);
    }
  }

  private void openIfDue() {
    if (allowed
        && !needsCut
        && !leavingGap
        && wantedAfterNumber >= openedNumber
        && closingNumber == openedNumber
        && openedNumber - durableNumber < settings.maxUndurableBatches()
        && unsnapshottedCount() < settings.maxUnsnapshotted()) {
      telemetry.count("batches_opened", 1);
      leaveGap();
      long timeMillis = clusterClock.millis();
      long horizonMillis = horizon.advance(timeMillis, clock.realMillis());
      IdRules idRules = new IdRules(horizonMillis, settings.datedIdsOnly());
      batches.send(
          BroadcastTree.LEADER, new BatchMessage.OpenBatch(++openedNumber, timeMillis, idRules));
    }
  }

  /**
   * Delays the next batch a little, so that more requests share its fixed costs. It does not after
   * a lone request on an idle cluster, which is likely from a client that waits for each reply.
   */
  private void leaveGap() {
    long wantedMillis = channel.roster().size() + lastBatchSize / REQUESTS_FOR_A_GAP_MILLI;
    long gapMillis = Math.min(settings.batchGapMillis(), wantedMillis);
    if (gapMillis > 0 && (lastBatchSize > 1 || hasUndurableBatches())) {
      leavingGap = true;
      jobs.after(
          1_000_000 * gapMillis,
          () -> {
            leavingGap = false;
            openIfDue();
          });
    }
  }

  private void committed(Manifest manifest) {
    long nanos = clock.monotonicNanos();
    for (int i = 0; i < manifest.batches().size(); i++) {
      Uncommitted batch = uncommitted.remove();
      durableNumber++;
      telemetry.count("log_nanos", nanos - batch.settledNanos());
      telemetry.took(
          DelayKind.DURABILITY,
          (nanos - batch.settledNanos()) / 1_000_000,
          () -> (nanos - batch.loggedNanos()) / 1_000_000 + " ms of it for the manifest");
    }
    batches.send(BroadcastTree.LEADER, new BatchMessage.Durable(manifest.settledPosition()));
    openIfDue();
    ready.accept(new Ready.Committed());
  }
}
