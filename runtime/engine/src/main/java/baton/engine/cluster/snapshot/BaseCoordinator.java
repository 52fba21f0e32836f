package baton.engine.cluster.snapshot;

import baton.engine.cluster.control.Layers;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Snapshot.Base;
import baton.engine.cluster.control.StreamOffsets;
import baton.engine.cluster.control.UnfinishedBase;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.port.BucketFileLost;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.settings.SnapshotSettings;
import baton.engine.cluster.storage.BaseFiles;
import baton.engine.cluster.storage.BasePlace;
import baton.engine.cluster.storage.BucketOwnership;
import baton.engine.cluster.storage.ReferenceCheck;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.cluster.storage.StateIndexes;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.cluster.wire.Message.WriteBase;
import baton.engine.cluster.wire.Message.WriteLayer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The leader's part in bases and layers. It orders one when it is due, and writes the index of the
 * workers' parts. Only the next snapshot commits it. At most one is under way, and a base does not
 * wait for a layer: it reads only disks, so it also replaces what the log or the bucket has lost.
 */
final class BaseCoordinator {
  private static final long RETRY_NANOS = 250_000_000;

  /** Each loss doubles the pause before the next try, in case every try will meet one. */
  private static final long MAX_REWRITE_PAUSE_NANOS = 600_000_000_000L;

  /** Layers are merged this many times as fast as their deltas came, so that they catch up. */
  private static final int MIN_LAYER_SPEED = 2;

  private final SnapshotSettings settings;
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Log log;
  private final Jobs jobs;
  private final MemberChannel channel;
  private final StreamOffsets streamOffsets;
  private final ReferenceCheck references;
  private final Consumer<UnfinishedBase> recorder;
  private final Runnable written;
  private final BasePlace place;

  /** The streams' epochs from before the slice or the layer under way was ordered. */
  private List<Long> epochs;

  /** Null unless a base is under way. */
  private UnfinishedBase base;

  /** Whether the workers have yet to be told to go on with an earlier generation's. */
  private boolean isInterrupted;

  /** The snapshot up to which a layer is being planned, or null. */
  private Snapshot planned;

  /** Null unless a layer is under way. */
  private LayerPlan layer;

  private long layerStartedAt;
  private long rewritePauseNanos = RETRY_NANOS;

  /** Null unless a base or a layer is written, and waits for its snapshot. */
  private Base uncommitted;

  /** A purge wants the log to keep nothing from before the snapshot of this number. */
  private long purgeNumber;

  /** A base is wanted at the snapshot of this number, or a later one. */
  private long wantedNumber;

  /**
   * @param recorder puts a base's progress in the control log
   * @param written is told when a base or a layer is ready to be committed
   */
  BaseCoordinator(
      SnapshotSettings settings,
      WorkerClock clock,
      Telemetry telemetry,
      Log log,
      Jobs jobs,
      MemberChannel channel,
      StreamOffsets streamOffsets,
      ReferenceCheck references,
      Optional<UnfinishedBase> interrupted,
      Consumer<UnfinishedBase> recorder,
      Runnable written) {
    this.settings = settings;
    this.clock = clock;
    this.telemetry = telemetry;
    this.log = log;
    this.jobs = jobs;
    this.channel = channel;
    this.streamOffsets = streamOffsets;
    this.references = references;
    this.recorder = recorder;
    this.written = written;
    place = BasePlace.at(channel.roster().version(), log.bucket().isPresent());
    base = interrupted.orElse(null);
    isInterrupted = interrupted.isPresent();
    layerStartedAt = clock.now();
    // An alert needs these from the start.
    Stream.of("snapshots_during_bases", "base_committed", "layers_committed")
        .forEach(counter -> telemetry.count(counter, 0));
  }

  Optional<UnfinishedBase> unfinished() {
    return Optional.ofNullable(base);
  }

  Optional<Base> uncommitted() {
    return Optional.ofNullable(uncommitted);
  }

  long purgeNumber() {
    return purgeNumber;
  }

  /** Goes on with an earlier generation's base. All of one lies in one place, or it begins anew. */
  void resume() {
    if (isInterrupted) {
      isInterrupted = false;
      telemetry.count("bases_resumed", 1);
      boolean isInPlace = base.finished().stream().map(BasePlace::ofIndex).allMatch(place::equals);
      writeSlice(isInPlace ? base.afterInterruption() : UnfinishedBase.at(base.start()));
    }
  }

  void purgeBefore(long number) {
    purgeNumber = Math.max(purgeNumber, number);
  }

  /** Asks for a base at that snapshot or a later one, unless one is coming. */
  void wantBaseAt(long number, Snapshot latest) {
    if (base == null && latest.base().number() >= wantedNumber) {
      wantedNumber = number;
    }
  }

  /** Whether a snapshot is needed even if no request has run. */
  boolean needsSnapshot(Snapshot latest) {
    boolean isIdle = base == null && layer == null && planned == null;
    return uncommitted != null
        || (base == null && latest.base().number() < Math.max(purgeNumber, wantedNumber))
        || (isIdle && latest.oldestBaseNumber() < purgeNumber);
  }

  /**
   * @param lastingBytes about how large the state is
   */
  void snapshotCommitted(Snapshot next, long lastingBytes) {
    if (next.base().equals(uncommitted)) {
      announce(uncommitted);
      uncommitted = null;
      base = null;
      layer = null;
    }
    telemetry.count("snapshots_during_bases", base != null || layer != null ? 1 : 0);
    if (base != null || uncommitted != null) {
      return;
    }
    BasePolicy policy = new BasePolicy(settings, place, next, lastingBytes);
    // Either a base or a layer drops the spare.
    boolean isSpareTooOld = next.number() >= purgeNumber && next.spare().number() < purgeNumber;
    if (policy.isBaseDue()
        || lacksBaseAt(wantedNumber, next)
        || lacksBaseAt(purgeNumber, next)
        || (isSpareTooOld && !policy.allowsLayer())) {
      planned = null;
      layer = null;
      writeSlice(UnfinishedBase.at(next));
    } else if (layer == null
        && planned == null
        && (isSpareTooOld
            || (policy.isLayerDue() && clock.now() - layerStartedAt >= settings.layerMillis()))) {
      planLayer(next);
    }
  }

  void sliceWritten(List<SnapshotPart> parts) {
    Snapshot start = base.start();
    BaseFiles files = filesOf(base);
    if (!base.isAtLastSlice()) {
      writeIndex(
          files,
          parts,
          () -> new SnapshotIndex(start.number(), start, parts),
          () -> true,
          index -> writeSlice(base.afterSlice(index.blobRef())));
      return;
    }
    List<BlobRef> earlier = base.finished();
    writeIndex(
        files,
        parts,
        () -> {
          List<SnapshotPart> all = new ArrayList<>(parts);
          earlier.forEach(slice -> all.addAll(StateIndexes.read(log, slice).parts()));
          return new SnapshotIndex(start.number(), start, all);
        },
        () -> true,
        index ->
            finish(
                new Base(start.number(), index.blobRef(), index.bytes(), start.streamOffsets())));
  }

  void layerWritten(long number, List<SnapshotPart> parts, long datedBytes) {
    LayerPlan plan = layer;
    if (plan != null && plan.last().number() == number) {
      writeIndex(
          filesOf(plan),
          parts,
          () -> plan.indexOf(parts),
          () -> plan.equals(layer),
          index -> finish(plan.finished(index.blobRef(), index.bytes(), datedBytes)));
    }
  }

  private static boolean lacksBaseAt(long number, Snapshot latest) {
    return latest.number() >= number && latest.base().number() < number;
  }

  private void writeSlice(UnfinishedBase next) {
    base = next;
    epochs = references.knownEpochs();
    recorder.accept(next);
    channel.send(
        BroadcastTree.LEADER,
        new WriteBase(next.start().number(), next.slice(), filesOf(next).prefix()));
  }

  private void planLayer(Snapshot latest) {
    planned = latest;
    layerStartedAt = clock.now();
    jobs.attempt(
        () -> LayerPlan.after(log, latest),
        plan -> {
          if (latest.equals(planned)) {
            planned = null;
            writeLayer(plan);
          }
        },
        () -> planned = latest.equals(planned) ? null : planned);
  }

  private void writeLayer(LayerPlan plan) {
    layer = plan;
    epochs = references.knownEpochs();
    channel.send(
        BroadcastTree.LEADER,
        new WriteLayer(
            plan.beneath().lastNumber(),
            plan.last(),
            plan.spanMillis() / MIN_LAYER_SPEED,
            filesOf(plan).prefix()));
  }

  private BaseFiles filesOf(UnfinishedBase full) {
    return BaseFiles.of(log, place, full.start().number(), full.start());
  }

  private BaseFiles filesOf(LayerPlan plan) {
    return BaseFiles.of(log, place, plan.beneath().number(), plan.last());
  }

  private record WrittenIndex(BlobRef blobRef, long bytes) {}

  /**
   * Calls back once the index and the new parts have passed the checks. A bucket that fails must
   * not end the generation, so this does not count as trouble with the log.
   */
  private void writeIndex(
      BaseFiles files,
      List<SnapshotPart> newParts,
      Supplier<SnapshotIndex> index,
      BooleanSupplier isWanted,
      Consumer<WrittenIndex> done) {
    newParts.forEach(part -> streamOffsets.note(part.blobRef()));
    if (!isWanted.getAsBoolean()) {
      return;
    }
    Base committed = base != null ? base.start().base() : layer.beneath();
    List<BlobRef> earlierSlices = base != null ? base.finished() : List.of();
    jobs.attemptOrTell(
        () -> {
          BucketOwnership.requireNamedBy(committed, log);
          files.requireInBucket(earlierSlices);
          SnapshotIndex whole = index.get();
          files.requireInBucket(whole.parts().stream().map(SnapshotPart::blobRef).toList());
          return new WrittenIndex(files.writeIndex(whole), SnapshotPart.costOf(whole.parts()));
        },
        result -> {
          Stream<BlobRef> blobs = newParts.stream().map(SnapshotPart::blobRef);
          references.insist(
              jobs,
              Stream.concat(blobs, Stream.of(result.blobRef())).toList(),
              epochs,
              () -> {
                if (isWanted.getAsBoolean()) {
                  done.accept(result);
                }
              });
        },
        failure -> {
          if (failure instanceof BucketFileLost) {
            rewritePauseNanos = Math.min(2 * rewritePauseNanos, MAX_REWRITE_PAUSE_NANOS);
            jobs.after(rewritePauseNanos, () -> beginAnewIf(isWanted));
          } else {
            jobs.after(RETRY_NANOS, () -> writeIndex(files, newParts, index, isWanted, done));
          }
        });
  }

  /** The workers have forgotten what they wrote, so only a new order brings a lost file back. */
  private void beginAnewIf(BooleanSupplier isWanted) {
    if (!isWanted.getAsBoolean()) {
      return;
    } else if (base != null) {
      writeSlice(UnfinishedBase.at(base.start()));
    } else {
      writeLayer(layer);
    }
  }

  private void finish(Base whole) {
    uncommitted = whole;
    rewritePauseNanos = RETRY_NANOS;
    written.run();
  }

  private void announce(Base committed) {
    if (committed.layers().orElse(null) instanceof Layers layers) {
      long lowerBytes = layer.beneath().layers().map(Layers::bytes).orElse(0L);
      telemetry.count("layers_committed", 1);
      telemetry.notice(
          LifecycleEvent.LAYER_COMMITTED,
          "%d bytes at snapshot %d, in %d ms"
              .formatted(
                  layers.bytes() - lowerBytes, layers.number(), clock.now() - layerStartedAt));
    } else {
      telemetry.notice(
          LifecycleEvent.BASE_COMMITTED,
          "%d bytes at snapshot %d".formatted(committed.bytes(), committed.number()));
    }
  }
}
