package baton.engine.cluster.storage;

import static baton.engine.cluster.support.WorkerClock.NEVER;

import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.PartitionRanges;
import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.storage.RestoreRunner.Effort;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Keeps the partitions that this worker owns, or is the standby of, at the latest committed
 * snapshot on its disk. It applies deltas from memory where it has them, and otherwise restores
 * from the log. A partition of which it has nothing comes from its owner, if that is another
 * worker. It outlives generations, and is the only writer of the disk. No two of its jobs touch the
 * same partition.
 */
public final class LocalSnapshotStore {
  /** How long a standby waits for its copy of a delta before it turns to the log. */
  private static final long GRACE_MILLIS = 250;

  private static final long PAUSE_MILLIS = 1_000;

  private static final long READ_BACK_PAUSE_NANOS = 10_000_000_000L;

  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Disk disk;
  private final Log log;
  private final Witness witness;
  private final Jobs jobs;
  private final Runnable progressed;
  private final HeldDeltas held;
  private final BitSet inUse = new BitSet();

  /** The partitions that have no watermark, but may hold what a restore has written so far. */
  private final BitSet unfinished = new BitSet();

  private final RestoreRunner restoringOwned;
  private final RestoreRunner restoringOthers;
  private final FillReceiver fills;
  private final FillSource fillSource;
  private BitSet owned = new BitSet();
  private BitSet wanted = new BitSet();

  /** Those that the last {@link #advance} chose to erase, so that their owners can supply them. */
  private BitSet outdated = new BitSet();

  private Snapshot target;
  private long targetSince;
  private PartitionWatermarks watermarks;
  private boolean watermarksChanged;
  private boolean isApplying;
  private boolean isWatermarking;
  private boolean mayHaveWork;
  private long othersResumeAt;
  private boolean areOthersAwaited;
  private long diskStep;
  private long diskStepSince;

  public LocalSnapshotStore(
      long maxUncutBytes,
      WorkerClock clock,
      Telemetry telemetry,
      Supplier<Jobs> newJobs,
      Log log,
      Disk disk,
      FillLink fillLink,
      Runnable progressed) {
    this.clock = clock;
    this.telemetry = telemetry;
    this.disk = disk;
    this.progressed = progressed;
    this.log = log;
    held = new HeldDeltas(maxUncutBytes / 2);
    witness = new Witness(log, disk);
    jobs = newJobs.get();
    restoringOwned =
        new RestoreRunner(
            maxUncutBytes,
            clock,
            telemetry,
            log,
            disk,
            witness,
            jobs,
            this::restored,
            this::dropped);
    restoringOthers =
        new RestoreRunner(
            maxUncutBytes,
            clock,
            telemetry,
            log,
            disk,
            witness,
            jobs,
            this::restored,
            this::dropped);
    FillWriter writer = new FillWriter(maxUncutBytes, telemetry, log, disk, witness, held);
    fills = new FillReceiver(clock, telemetry, jobs, fillLink, writer, () -> target, this::filled);
    fillSource =
        new FillSource(
            maxUncutBytes,
            clock,
            telemetry,
            disk,
            jobs,
            fillLink,
            () -> target,
            this::lowestWatermark);
  }

  public Witness witness() {
    return witness;
  }

  /** Call it with the code of each generation. No snapshot need follow a deploy. */
  public void heardOf(DeployedCode code) {
    witness.heardOf(target.clusterId(), code);
    if (witness.hasUnkeptDeploy()) {
      jobs.insist(
          _ -> {
            witness.keepDeploy();
            return code;
          },
          _ -> {});
    }
  }

  /** Says whom to ask for the partitions of which this disk has nothing. */
  public void heardOf(Roster roster) {
    fills.placed(roster.assignments());
  }

  public void receive(String from, FillMessage message) {
    if (watermarks != null) {
      switch (message) {
        case FillMessage.Request request -> fillSource.asked(from, request);
        case FillMessage.Part part -> fills.received(from, part);
      }
    }
  }

  /** Owned partitions are restored first, since the cluster waits for them. */
  public void want(BitSet owned, BitSet others) {
    this.owned = owned;
    wanted = (BitSet) owned.clone();
    wanted.or(others);
    held.dropUncompressed();
    fillSource.own(owned);
    fills.want(owned, wanted);
    restoringOthers.makeWayFor(owned);
    if (wanted.isEmpty()) {
      restoringOwned.forgetTrouble();
      restoringOthers.forgetTrouble();
    } else {
      restoringOwned.narrowTo(owned);
    }
    mayHaveWork = true;
  }

  /**
   * Stops restoring the partitions that it does not own. A recovery, and the backlog after it, need
   * the CPU more than new standbys do.
   */
  public void suspendOthers() {
    othersResumeAt = NEVER;
    areOthersAwaited = false;
  }

  /**
   * Restores the partitions that it does not own at full speed for the rest of this generation,
   * because a join or a leave waits for them.
   */
  public void hurryOthers() {
    areOthersAwaited = true;
    restoringOthers.hurry();
  }

  public boolean areOthersSuspended() {
    return clock.now() < othersResumeAt;
  }

  public void resumeOthersSoon() {
    othersResumeAt = Math.min(othersResumeAt, clock.now() + PAUSE_MILLIS);
  }

  /** Whether {@link #recoverable} is not known yet, but soon will be. */
  public boolean isOpening() {
    return target != null && watermarks == null;
  }

  public long openingMillis() {
    return disk.openingMillis();
  }

  /**
   * The partitions that hold something, and that the log could bring up to date. A copy that needs
   * the bucket does not count, or it could be chosen over a current one while that is down.
   */
  public BitSet recoverable() {
    return watermarks == null
        ? new BitSet()
        : watermarks.between(Restore.oldestWithoutBucket(target), Long.MAX_VALUE);
  }

  /** Brings the disk up to that snapshot, which must be committed. */
  public void follow(Snapshot snapshot) {
    if (log.bucket().isEmpty() && snapshot.base().lastIndex().isInBucket()) {
      throw new FatalException("This worker cannot serve: " + Log.NEEDS_BUCKET + ".");
    }
    if (target == null) {
      open(snapshot);
    } else if (target.clusterId() != snapshot.clusterId()) {
      throw new FatalException(
          "The log now belongs to another cluster than when this worker started.");
    }
    if (target == null || snapshot.number() > target.number()) {
      target = snapshot;
      targetSince = clock.now();
      held.snapshotCommitted(snapshot);
      disk.expireBefore(snapshot.horizonMillis());
    }
    advance();
  }

  /**
   * Like {@link #follow}, for a snapshot that was the latest at some time in that generation. An
   * outsider may have read one whose append was never acknowledged, and which the log then dropped.
   */
  public void followIn(long generation, Snapshot latest) {
    if (target != null
        && target.clusterId() == latest.clusterId()
        && (latest.number() == target.number()
            ? !SnapshotStamp.of(latest).equals(SnapshotStamp.of(target))
            : latest.number() < target.number() && generation > target.generation())) {
      throw new FatalException(
          "This worker has seen snapshot %d, but the log ends at snapshot %d without it. The log has gone back; start the worker again, and it will check its disk against the log."
              .formatted(target.number(), latest.number()));
    }
    follow(latest);
  }

  /** That of the latest snapshot that is known to be committed. */
  public Snapshot.Base base() {
    return target.base();
  }

  /** The expiry horizon of the latest snapshot that is known to be committed. */
  public long horizonMillis() {
    return target.horizonMillis();
  }

  public void hold(HeldDelta delta) {
    held.add(delta);
    if (target != null && delta.number() <= target.number()) {
      advance();
    }
  }

  /**
   * The deltas that that generation cut for that snapshot, if it has them for all those partitions.
   * Call it after {@link #want}, which leaves only those that have their chunks.
   */
  public Optional<List<HeldDelta>> deltasOfCut(long generation, long number, BitSet partitions) {
    return held.ofCut(generation, number, partitions);
  }

  /** The latest snapshot that all these partitions hold, or -1 until the disk has been opened. */
  public long lowestWatermark(BitSet partitions) {
    return watermarks == null ? -1 : Math.min(watermarks.lowestOf(partitions), target.number());
  }

  public boolean hasNothingBefore(long number) {
    return watermarks != null
        && !isWatermarking
        && unfinished.isEmpty()
        && target.number() >= number
        && watermarks.between(1, number).isEmpty();
  }

  /** Call it with a generation's first snapshot, which no disk can have got beyond. */
  public void checkNotBeyond(Snapshot latest) {
    if (watermarks.highest() > latest.number()) {
      throw new FatalException(
          "This worker's disk holds snapshot %d, but the log ends at snapshot %d. The log has gone back; check its folders, or fill a new log with `baton restore`."
              .formatted(watermarks.highest(), latest.number()));
    }
  }

  public long troubleMillis() {
    return Math.max(restoringOwned.troubleMillis(), restoringOthers.troubleMillis());
  }

  /** Only of the restores that the cluster is waiting for. */
  public long awaitedTroubleMillis() {
    return areOthersAwaited ? troubleMillis() : restoringOwned.troubleMillis();
  }

  /** For how long the disk has had work, and has made no progress with it. */
  public long stalledMillis() {
    return diskStep == 0 ? 0 : clock.now() - diskStepSince;
  }

  public void tick() {
    long step = disk.unfinishedStep();
    if (step != diskStep) {
      diskStep = step;
      diskStepSince = clock.now();
    }
    restoringOwned.tick(restore -> isWorthResuming(restore, owned));
    // The owners have what the bucket does not give, even if a fill of theirs has failed before.
    restoringOthers.abandonIfTheBucketFails().ifPresent(fills::offerAgain);
    restoringOthers.tick(
        restore -> !areOthersSuspended() && isWorthResuming(restore, without(wanted, owned)));
    fills.tick();
    fillSource.tick(!areOthersSuspended());
    if (mayHaveWork) {
      advance();
    }
  }

  private void open(Snapshot snapshot) {
    long clusterId = snapshot.clusterId();
    record Opened(Optional<String> setAside, Optional<DiskMetadata> found, boolean hasOldCopy) {}
    jobs.insist(
        _ -> {
          Opened opened =
              new Opened(
                  witness.setAsideUnlessOf(clusterId),
                  DiskMetadata.claim(disk, snapshot),
                  disk.noteOfSetAside(clusterId).isPresent());
          witness.keepDeploy();
          return opened;
        },
        opened -> {
          Optional<DiskMetadata> ours =
              opened.found().filter(metadata -> metadata.clusterId() == clusterId);
          if (opened.found().isPresent() && ours.isEmpty()) {
            telemetry.notice(
                LifecycleEvent.WIPED_DISK,
                "it held another cluster's data"
                    + opened.setAside().map(", which is set aside in %s"::formatted).orElse(""));
          }
          watermarks = new PartitionWatermarks(ours.orElse(DiskMetadata.blank(snapshot)));
          ours.ifPresent(_ -> unfinished.or(watermarks.between(0, 1)));
          if (opened.hasOldCopy()) {
            dropSetAside(new ReadBack(log));
          }
          finished();
        });
  }

  /** What was set aside of this cluster may be the last copy, until the log has given it all. */
  private void dropSetAside(ReadBack readBack) {
    Snapshot latest = target;
    jobs.attempt(
        () -> {
          readBack.requireWhole(latest);
          disk.dropSetAside(latest.clusterId());
          return latest;
        },
        _ -> {},
        () -> jobs.after(READ_BACK_PAUSE_NANOS, () -> dropSetAside(readBack)));
  }

  private void advance() {
    if (watermarks == null) {
      return;
    }
    held.dropThoseIn(watermarks);
    if (witness.isUncompared() && othersResumeAt != NEVER && !wanted.isEmpty() && inUse.isEmpty()) {
      if (!isWatermarking) {
        dropUncompared();
      }
      return;
    }
    if (!isApplying) {
      applyHeld();
    }
    restoreTheRest();
    if (!isWatermarking && (watermarksChanged || !useless().isEmpty())) {
      watermarkAndTidy();
    }
  }

  /** The cluster serves, so the owners have all that this disk could get only from the bucket. */
  private void dropUncompared() {
    outdated = watermarks.between(1, Long.MAX_VALUE);
    witness.forgetUncompared();
    watermarkAndTidy();
  }

  /** Turns to the log for whatever is behind, and has no delta waiting in memory. */
  private void restoreTheRest() {
    BitSet behind = free(watermarks.between(0, target.number()));
    mayHaveWork = !behind.isEmpty();
    behind.andNot(tooOld());
    held.committed().forEach(delta -> behind.andNot(readyFor(delta)));
    BitSet others = without(behind, owned);
    restore(restoringOwned, without(behind, others));
    if (clock.now() - targetSince < GRACE_MILLIS) {
      others.and(watermarks.between(0, target.number() - 1));
    }
    outdated = OutdatedCopies.among(fills.offered(others), watermarks, target, disk);
    others.andNot(outdated);
    if (othersResumeAt == NEVER) {
      outdated.clear(); // Until the cluster serves, their owners may have less than this disk.
    }
    others.andNot(fill(without(others, watermarks.between(1, Long.MAX_VALUE))));
    restore(restoringOthers, areOthersSuspended() ? new BitSet() : others);
  }

  /**
   * Returns those that their owners will supply. It asks even during a recovery, so that each owner
   * has all requests by the time that it may scan.
   */
  private BitSet fill(BitSet empty) {
    BitSet offered = fills.offered(empty);
    if (!offered.isEmpty()) {
      BitSet started = fills.start(offered);
      inUse.or(started);
      unfinished.or(started);
    }
    return offered;
  }

  private void filled(BitSet partitions, long watermark) {
    if (watermark == 0) {
      inUse.andNot(partitions);
      mayHaveWork = true;
    } else {
      reached(partitions, watermark);
      finished();
    }
  }

  private BitSet readyFor(HeldDelta delta) {
    if (delta.number() < target.spare().number()) {
      return new BitSet(); // The result would be too old, and be erased at once.
    }
    BitSet ready = free(watermarks.between(delta.number() - 1, delta.number()));
    ready.and(delta.partitions());
    return ready;
  }

  private BitSet free(BitSet partitions) {
    partitions.and(wanted);
    partitions.andNot(inUse);
    return partitions;
  }

  private void applyHeld() {
    record Application(HeldDelta delta, BitSet partitions) {}
    List<Application> applications = new ArrayList<>();
    for (HeldDelta delta : held.committed()) {
      BitSet ready = readyFor(delta);
      if (!ready.isEmpty()) {
        applications.add(new Application(delta, ready));
        inUse.or(ready);
      }
    }
    if (applications.isEmpty()) {
      return;
    }
    isApplying = true;
    Snapshot latest = target;
    jobs.insist(
        _ -> {
          witness.stamp(latest);
          applications.forEach(each -> each.delta().writeTo(disk, each.partitions()));
          return applications;
        },
        applied -> {
          applied.forEach(each -> reached(each.partitions(), each.delta().number()));
          isApplying = false;
          finished();
        });
  }

  private void restore(RestoreRunner runner, BitSet partitions) {
    if (runner.isBusy()) {
      return;
    }
    if (partitions.isEmpty()) {
      runner.forgetTrouble();
      return;
    }
    Restore restore = new Restore(target, partitions, watermarks.toArray());
    inUse.or(restore.partitions);
    unfinished.or(restore.fromNothing);
    runner.start(restore, effortFor(runner, restore));
  }

  /** Catching up is never paced, since it must be quicker than the traffic. */
  private Effort effortFor(RestoreRunner runner, Restore restore) {
    if (runner == restoringOwned || owned.isEmpty()) {
      return Effort.ALL_CORES;
    }
    return restore.fromNothing.isEmpty() || areOthersAwaited
        ? Effort.ONE_CORE
        : Effort.THIRD_OF_A_CORE;
  }

  private boolean isWorthResuming(Restore restore, BitSet lanePartitions) {
    return restore.isKeptAt(target) && without(restore.partitions, lanePartitions).isEmpty();
  }

  private void dropped(Restore restore) {
    inUse.andNot(restore.partitions);
    mayHaveWork = true;
  }

  private void restored(Restore restore) {
    long number = restore.number;
    telemetry.count("restored_bytes", restore.readBytes());
    if (restore.usesBase() || watermarks.lowestOf(restore.partitions) < number - HeldDeltas.REACH) {
      telemetry.notice(
          restore.usesBase()
              ? LifecycleEvent.RESTORED_FROM_BASE
              : LifecycleEvent.RESTORED_FROM_DELTAS,
          "%d partitions to snapshot %d, from %d bytes"
              .formatted(restore.partitions.cardinality(), number, restore.readBytes()));
    }
    reached(restore.partitions, number);
    finished();
  }

  /** The idle partitions that hold something, but are older than every delta and layer. */
  private BitSet tooOld() {
    return without(watermarks.between(1, target.spare().number()), inUse);
  }

  /** No deletion would ever reach what an abandoned restore has left, nor would a purge. */
  private BitSet useless() {
    BitSet useless = without(unfinished, inUse);
    useless.or(tooOld());
    useless.or(outdated);
    return useless;
  }

  /**
   * Writes the watermarks to the disk, and erases the partitions that are useless. A partition
   * stays, wanted or not, for as long as deltas could bring it up to date. After that its deleted
   * keys could not be found, so its watermark is reset and then its keys are erased.
   */
  private void watermarkAndTidy() {
    BitSet useless = useless();
    telemetry.count("outdated_partitions_erased", outdated.cardinality());
    fillSource.stopServing(without(useless, unfinished));
    unfinished.andNot(useless);
    watermarks.set(useless, 0);
    inUse.or(useless);
    DiskMetadata metadata = watermarks.toMetadata();
    watermarksChanged = false;
    isWatermarking = true;
    jobs.insist(
        _ -> {
          metadata.writeTo(disk);
          PartitionRanges.forEach(useless, disk::erase);
          return useless;
        },
        erased -> {
          inUse.andNot(erased);
          isWatermarking = false;
          finished();
        });
  }

  private void reached(BitSet partitions, long number) {
    watermarks.set(partitions, number);
    watermarksChanged = true;
    unfinished.andNot(partitions);
    inUse.andNot(partitions);
  }

  private void finished() {
    advance();
    progressed.run();
  }

  private static BitSet without(BitSet all, BitSet some) {
    BitSet rest = (BitSet) all.clone();
    rest.andNot(some);
    return rest;
  }
}
