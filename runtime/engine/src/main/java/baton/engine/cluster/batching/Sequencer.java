package baton.engine.cluster.batching;

import baton.engine.batch.Batch;
import baton.engine.batch.IdRules;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlLogWriter;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.StreamOffsets;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.port.DelayKind;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.scheduling.ExpiryHorizon;
import baton.engine.cluster.scheduling.OrderProgress;
import baton.engine.cluster.scheduling.Ordering;
import baton.engine.cluster.settings.BatchSettings;
import baton.engine.cluster.support.ClusterClock;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.schedule.BatchResult;
import baton.steps.Limits;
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
    long digest;
    long settledNanos;
    boolean hasWaitedForClock;
  }

  private final BatchSettings settings;
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final ClusterClock clusterClock;
  private final Jobs jobs;
  private final MemberChannel channel;
  private final BatchChannel batches;
  private final ControlLogWriter controlLog;
  private final StreamOffsets streamOffsets;
  private final ReplayPlan replay;

  /** Where each replay ends, for those that have not. */
  private final Queue<Long> replayEnds = new ArrayDeque<>();

  private final Batch firstServed;
  private final ExpiryHorizon horizon;
  private final TreeMap<Long, Unlogged> unlogged = new TreeMap<>();
  private final Map<Long, Consumer<CutPoint>> awaitedByNumber = new HashMap<>();

  private final List<Manifest> unsnapshotted = new ArrayList<>();

  /** The positions that batches have left out since the last snapshot. */
  private final TreeMap<Long, Long> skippedByEndPosition = new TreeMap<>();

  // Batches are numbered from one in each generation, the replayed ones first.
  private long openedNumber;
  private long closingNumber;
  private long settledNumber;
  private long durableNumber;
  private long cutNumber;
  private long wantedAfterNumber = -1;

  private Timeline timeline;
  private CutPoint settled;
  private long durablePosition;
  private long snapshotPosition;
  private long lastBatchSize;
  private boolean leavingGap;
  private boolean awaitsClock;
  private boolean allowed;
  private boolean needsCut;

  public Sequencer(
      BatchSettings settings,
      Limits limits,
      WorkerClock clock,
      Telemetry telemetry,
      Platform platform,
      Jobs jobs,
      MemberChannel channel,
      BatchChannel batches,
      ControlLogWriter controlLog,
      StreamOffsets streamOffsets,
      Snapshot snapshot,
      ControlLogState logState,
      ClusterClock clusterClock) {
    this.clusterClock = clusterClock;
    this.settings = settings;
    this.clock = clock;
    this.telemetry = telemetry;
    this.jobs = jobs;
    this.channel = channel;
    this.batches = batches;
    this.controlLog = controlLog;
    this.streamOffsets = streamOffsets;
    settled =
        new CutPoint(
            snapshot.position(),
            snapshot.timeMillis(),
            snapshot.horizonMillis(),
            snapshot.digest());
    snapshotPosition = snapshot.position();
    durablePosition = snapshot.position();
    long timeMillis = snapshot.timeMillis();
    long horizonMillis = snapshot.horizonMillis();
    for (Manifest manifest : logState.manifests()) {
      durablePosition = manifest.endPosition();
      timeMillis = manifest.batch().timeMillis();
      horizonMillis = Math.max(horizonMillis, manifest.batch().idRules().horizonMillis());
      manifest.parts().forEach(streamOffsets::note);
      unsnapshotted.add(manifest);
    }
    timeline = logState.timeline();
    firstServed =
        new Batch(
            timeline.nextPosition(durablePosition),
            timeMillis,
            platform.secretRandom(),
            platform.secretRandom(),
            limits,
            new IdRules(horizonMillis, settings.datedIdsOnly()));
    long keptMillis = 1_000L * settings.keepRepliesSeconds();
    horizon = new ExpiryHorizon(keptMillis, horizonMillis, timeMillis, clock.realMillis());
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
          "positions %d to %d".formatted(snapshotPosition, durablePosition));
    }
  }

  @Override
  public long firstTimeMillis() {
    return firstServed.timeMillis();
  }

  @Override
  public Timeline timeline() {
    return timeline;
  }

  @Override
  public OrderProgress progress() {
    return new OrderProgress(
        settled.position(),
        durablePosition,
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

  public void settled(BatchResult batchResult, Runnable becameDurable) {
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
      batch.digest = settled.digest();
      batch.settledNanos = clock.monotonicNanos();
      recordWholeBatches(becameDurable);
    }
    needsCut |= batchResult.totals().needsSnapshot() && (isReplay || cutNumber < settledNumber);
    if (awaitedByNumber.remove(settledNumber) instanceof Consumer<CutPoint> waiting) {
      waiting.accept(settled);
    }
    openIfDue();
  }

  @Override
  public List<Manifest> manifestsUpTo(long position) {
    return unsnapshotted.stream()
        .filter(manifest -> manifest.batch().firstPosition() < position)
        .toList();
  }

  @Override
  public void snapshotted(long position) {
    unsnapshotted.removeIf(manifest -> manifest.endPosition() <= position);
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

  public void logged(BatchMessage.Logged logged, Runnable becameDurable) {
    Unlogged batch = unlogged.computeIfAbsent(logged.batchStart(), _ -> new Unlogged());
    if (!(logged.parts() instanceof Payload.InlinePayload(byte[] bytes) && bytes.length == 0)) {
      batch.parts.add(logged.parts());
    }
    batch.loggedParts += logged.partCount();
    streamOffsets.note(logged.parts());
    recordWholeBatches(becameDurable);
  }

  /** Manifests are recorded in the order of their batches. */
  private void recordWholeBatches(Runnable becameDurable) {
    while (!unlogged.isEmpty() && !awaitsClock) {
      Unlogged whole = unlogged.firstEntry().getValue();
      if (whole.batchResult == null
          || whole.loggedParts < InputAppender.PARTS_FROM_A_WORKER * channel.roster().size()) {
        return;
      }
      long aheadMicros = microsAheadOfClock(whole.batchResult);
      if (aheadMicros > 0 && !whole.hasWaitedForClock) {
        awaitClock(whole, aheadMicros, becameDurable);
        return;
      }
      unlogged.pollFirstEntry();
      long loggedNanos = clock.monotonicNanos();
      BatchResult batchResult = whole.batchResult;
      Manifest manifest =
          new Manifest(
              batchResult.batch(),
              batchResult.endPosition(),
              whole.parts,
              whole.digest,
              batchResult.totals().memoryBytes());
      boolean isFirst = manifest.batch().firstPosition() == firstServed.firstPosition();
      if (isFirst) {
        timeline = timeline.with(manifest.batch());
      }
      controlLog.record(
          isFirst ? List.of(timeline, manifest) : List.of(manifest),
          () -> {
            committed(manifest, whole.settledNanos, loggedNanos);
            becameDurable.run();
          });
    }
  }

  /**
   * A restore begins its positions at its time in microseconds, and a later one relies on the clock
   * having passed them all. Only a restored cluster comes near it. A wrong clock costs a batch at
   * most a microsecond for each of its own positions, which still keeps it from gaining on the
   * time.
   */
  private long microsAheadOfClock(BatchResult batchResult) {
    long end = batchResult.endPosition();
    return Math.min(
        end + 1 - 1_000 * clock.wallMillis(), end - batchResult.batch().firstPosition());
  }

  private void awaitClock(Unlogged batch, long micros, Runnable becameDurable) {
    awaitsClock = true;
    jobs.after(
        1_000 * micros,
        () -> {
          awaitsClock = false;
          batch.hasWaitedForClock = true;
          recordWholeBatches(becameDurable);
        });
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

  private void committed(Manifest manifest, long settledNanos, long loggedNanos) {
    durablePosition = manifest.endPosition();
    durableNumber++;
    if (manifest.endPosition() > snapshotPosition) {
      unsnapshotted.add(manifest);
    }
    long nanos = clock.monotonicNanos();
    telemetry.count("log_nanos", nanos - settledNanos);
    telemetry.took(
        DelayKind.DURABILITY,
        (nanos - settledNanos) / 1_000_000,
        () -> (nanos - loggedNanos) / 1_000_000 + " ms of it for the manifest");
    batches.send(BroadcastTree.LEADER, new BatchMessage.Durable(durablePosition));
    openIfDue();
  }
}
