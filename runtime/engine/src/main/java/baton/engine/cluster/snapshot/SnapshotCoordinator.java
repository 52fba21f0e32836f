package baton.engine.cluster.snapshot;

import baton.engine.cluster.control.AgreedSettings;
import baton.engine.cluster.control.Checkpoint;
import baton.engine.cluster.control.ControlEntry;
import baton.engine.cluster.control.ControlLogWriter;
import baton.engine.cluster.control.KindSet;
import baton.engine.cluster.control.LargestWorker;
import baton.engine.cluster.control.LastBlobs;
import baton.engine.cluster.control.Quarantine;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Snapshot.Base;
import baton.engine.cluster.control.StreamOffsets;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.control.UnfinishedBase;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.scheduling.CutPoint;
import baton.engine.cluster.serving.Ordering;
import baton.engine.cluster.settings.SnapshotSettings;
import baton.engine.cluster.storage.ReferenceCheck;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.cluster.support.ClusterClock;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.cluster.wire.Message.HurryDeltas;
import baton.engine.cluster.wire.Message.SnapshotCommitted;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The leader's part in snapshots. It orders each one, collects the workers' reports, writes the
 * index of their parts, and records the snapshot in the control log. At most one is under way. The
 * next one commits what the {@link BaseCoordinator} has finished.
 */
public final class SnapshotCoordinator {
  /** Each delta counts for a least size, so that a trickle of requests builds no endless chain. */
  private static final int MAX_DELTAS_ON_A_SMALL_BASE = 1024;

  private static final int MAX_SNAPSHOTS_IN_A_PERIOD = 5;

  /** One busy object's calls are replayed in order, however many workers there are. */
  private static final int MAX_WORKERS_THAT_SHORTEN_A_REPLAY = 16;

  /** Early snapshots may write this much for each request that they spare a replay. */
  private static final int EARLY_BYTES_FOR_A_REQUEST = 1 << 10;

  /** A snapshot under way. */
  private static final class Draft {
    /** Null until the batches before the cut have run. */
    CutPoint progress;

    List<Long> marks;

    /** The streams' epochs from before the cut. */
    List<Long> epochs;

    /** Null except between the last report and the writing of the index. */
    List<SnapshotPart> parts;

    BlobRef index;
    long bytes;
    KindSet storedKinds;
    boolean recorded;
  }

  private final SnapshotSettings settings;
  private final SortedMap<String, String> proposedSettings;
  private final WorkerClock clock;
  private final ClusterClock clusterClock;
  private final Telemetry telemetry;
  private final Log log;
  private final Jobs jobs;
  private final MemberChannel channel;
  private final ControlLogWriter controlLog;
  private final StreamOffsets streamOffsets;
  private final ReferenceCheck references;
  private final Ordering ordering;
  private final Supplier<Quarantine> quarantine;
  private final LogTrimmer trimmer;
  private final Optional<BucketKeeper> bucketKeeper;
  private final BaseCoordinator bases;
  private final long periodMillis;
  private Snapshot latest;
  private Draft draft;
  private long lastCutMillis;
  private long lastDeltaBytes;

  /** The first snapshot that is cut after {@link #hurry}, or zero before that call. */
  private long firstHurriedNumber;

  /** Those of the latest snapshot's draft. All input since was written later. */
  private List<Long> inputEpochs = ReferenceCheck.UNKNOWN_EPOCHS;

  /** About how large the state is, by the latest delta's reports. */
  private long lastingBytes;

  /** Null until {@link #startFeedAt}. */
  private Checkpoint feedStart;

  public SnapshotCoordinator(
      SnapshotSettings settings,
      SortedMap<String, String> proposedSettings,
      long snapshotPeriodMillis,
      WorkerClock clock,
      ClusterClock clusterClock,
      Telemetry telemetry,
      Log log,
      Jobs jobs,
      MemberChannel channel,
      ControlLogWriter controlLog,
      StreamOffsets streamOffsets,
      ReferenceCheck references,
      Ordering ordering,
      Supplier<Quarantine> quarantine,
      Snapshot latest,
      Optional<UnfinishedBase> interrupted) {
    this.quarantine = quarantine;
    this.settings = settings;
    this.proposedSettings = proposedSettings;
    this.clock = clock;
    this.clusterClock = clusterClock;
    this.telemetry = telemetry;
    this.log = log;
    this.jobs = jobs;
    this.channel = channel;
    this.controlLog = controlLog;
    this.streamOffsets = streamOffsets;
    this.references = references;
    this.ordering = ordering;
    this.latest = latest;
    bases =
        new BaseCoordinator(
            settings,
            clock,
            telemetry,
            log,
            jobs,
            channel,
            streamOffsets,
            references,
            interrupted,
            this::recordProgress,
            this::cutNow); // The generation may not last until the next is due.
    trimmer = new LogTrimmer(settings, clock, telemetry, log, jobs);
    telemetry.count("bucket_sweeps_refused", 0); // An alert needs it from the start.
    bucketKeeper =
        log.bucket()
            .map(
                _ ->
                    new BucketKeeper(
                        settings.trimMillis(),
                        clock,
                        telemetry,
                        log,
                        jobs,
                        latest,
                        this::wantBase));
    periodMillis = snapshotPeriodMillis;
    lastCutMillis = clock.realMillis();
    latest.recentIndexes().stream().findFirst().ifPresent(this::noteEndsOf);
    clusterClock.startSteadyAt(lastCheckpointMillis());
  }

  /**
   * A snapshot's stream offsets are from before its delta. Without this they would never move while
   * each generation had only one.
   */
  private void noteEndsOf(BlobRef index) {
    streamOffsets.note(index);
    jobs.attempt(
        () -> SnapshotIndex.CODEC.decode(Blobs.read(log, index)).parts(),
        parts -> parts.forEach(part -> streamOffsets.note(part.blobRef())),
        () -> {});
  }

  public Snapshot latest() {
    return latest;
  }

  /** Whether the snapshot under way has taken as long as the time between two. */
  public boolean isLate() {
    return draft != null && clock.realMillis() - lastCutMillis > periodMillis;
  }

  public void tick() {
    if (!ordering.progress().isReplaying()) {
      bases.resume();
    }
    cutIfDue();
    trimmer.tick();
    bucketKeeper.ifPresent(BucketKeeper::tick);
  }

  public void cutIfDue() {
    long millis = clock.realMillis() - lastCutMillis;
    if (millis >= periodMillis || firstHurriedNumber > 0 || ordering.progress().needsCut()) {
      cutNow();
    } else if (millis >= periodMillis / MAX_SNAPSHOTS_IN_A_PERIOD && isEarlyCutWorthwhile()) {
      boolean wasIdle = draft == null;
      cutNow();
      telemetry.count("early_snapshots", wasIdle && draft != null ? 1 : 0);
    }
  }

  /**
   * Takes one snapshot right after another for the rest of the generation, and returns whether one
   * of those is committed. The next then has little to write.
   */
  public boolean hurry() {
    if (firstHurriedNumber == 0) {
      firstHurriedNumber = latest.number() + (draft == null ? 1 : 2);
      channel.send(BroadcastTree.LEADER, new HurryDeltas());
    }
    return latest.number() >= firstHurriedNumber;
  }

  /**
   * A failover replays what no snapshot holds. But where requests keep changing the same large
   * objects, each further snapshot would write them all again.
   */
  private boolean isEarlyCutWorthwhile() {
    long count = ordering.progress().ranPosition() - latest.position();
    int workerCount = channel.roster().size();
    return workerCount > 1
        && count / Math.min(workerCount, MAX_WORKERS_THAT_SHORTEN_A_REPLAY)
            >= settings.snapshotRequests()
        && count >= lastDeltaBytes / EARLY_BYTES_FOR_A_REQUEST;
  }

  /**
   * Writes bases at once, and gives up checkpoints, until the log needs nothing before that
   * snapshot.
   */
  public void purgeBefore(long number) {
    bases.purgeBefore(number);
  }

  /**
   * Lets later trims reach those offsets, even in a stream that nobody writes any more.
   *
   * @param ends for each stream, an offset that it has reached
   * @param needsBase whether to write a base, however little has changed, unless one is coming
   */
  public void renewLog(long[] ends, boolean needsBase) {
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      if (stream != Streams.CONTROL) {
        streamOffsets.noteEnd(stream, ends[stream]);
      }
    }
    if (needsBase) {
      wantBase();
    }
  }

  private void wantBase() {
    // A snapshot under way has taken its stream offsets already.
    bases.wantBaseAt(latest.number() + (draft == null ? 1 : 2), latest);
  }

  /** Lets the log drop the history before that snapshot, though the next checkpoint is not due. */
  public void startFeedAt(Checkpoint start) {
    feedStart = start;
  }

  /** Starts a snapshot, unless one is under way or there is nothing new for it. */
  public void cutNow() {
    if (draft != null
        || !ordering.progress().allowsCut()
        || (ordering.progress().isAllInSnapshot() && !bases.needsSnapshot(latest))) {
      return;
    }
    draft = new Draft();
    draft.epochs = references.knownEpochs();
    // The manifests and the input that are still to be replayed lie before the streams' ends.
    draft.marks =
        ordering.progress().isReplaying() ? latest.streamOffsets() : streamOffsets.take(controlLog);
    lastCutMillis = clock.realMillis();
    ordering.cut(
        latest.number() + 1,
        progress -> {
          draft.progress = progress;
          advance();
        });
  }

  public void deltaWritten(List<SnapshotPart> parts, long lastingBytes, KindSet storedKinds) {
    this.lastingBytes = lastingBytes;
    draft.storedKinds = latest.storedKinds().union(storedKinds);
    lastDeltaBytes = SnapshotPart.costOf(parts);
    draft.bytes =
        Math.max(lastDeltaBytes, settings.minBytesBetweenBases() / MAX_DELTAS_ON_A_SMALL_BASE);
    parts.forEach(part -> streamOffsets.note(part.blobRef()));
    draft.parts = parts;
    advance();
  }

  public void sliceWritten(List<SnapshotPart> parts) {
    bases.sliceWritten(parts);
  }

  public void layerWritten(long number, List<SnapshotPart> parts, long datedBytes) {
    bases.layerWritten(number, parts, datedBytes);
  }

  private void recordProgress(UnfinishedBase base) {
    List<ControlEntry> entries = new ArrayList<>(List.of(base));
    lastBlobs().ifPresent(entries::add);
    controlLog.record(entries, () -> {});
  }

  /** Empty until a check has passed, so that the last leader's stay in force. */
  private Optional<LastBlobs> lastBlobs() {
    return Optional.of(references.lastBlobs())
        .filter(last -> isAtLeast040() && !last.equals(LastBlobs.NONE));
  }

  private boolean isAtLeast040() {
    return channel.roster().version() >= ClusterVersion.V0_4_0;
  }

  /** Call it whenever a batch becomes durable. */
  public void advance() {
    if (draft == null || draft.recorded) {
      return;
    }
    boolean isDurable =
        draft.progress != null
            && ordering.progress().committedPosition() >= draft.progress.position();
    if (draft.parts != null && (isDurable || keepMillis() == 0)) {
      writeIndex(draft.parts);
      draft.parts = null;
    }
    if (isDurable && draft.index != null) {
      draft.recorded = true;
      Snapshot next = finish(draft);
      // The others are said again, so that the records before this one can be trimmed.
      AgreedSettings agreedSettings = AgreedSettings.of(proposedSettings);
      List<ControlEntry> entries =
          new ArrayList<>(List.of(channel.roster(), agreedSettings, quarantine.get(), next));
      entries.add(ordering.timeline());
      if (!ordering.largestKnownWorker().equals(LargestWorker.NONE)) {
        entries.add(ordering.largestKnownWorker());
      }
      bases.unfinished().ifPresent(entries::add);
      lastBlobs().ifPresent(entries::add);
      controlLog.record(entries, () -> committed(next));
    }
  }

  /** Kept batches go in the catalog, since every failover reads all of the control stream. */
  private void writeIndex(List<SnapshotPart> parts) {
    Snapshot previous = latest;
    Consumer<BlobRef> next =
        batches ->
            write(
                new SnapshotIndex(previous.number() + 1, previous, parts, batches),
                draft.epochs,
                blobRef -> {
                  streamOffsets.note(blobRef);
                  draft.index = blobRef;
                  advance();
                });
    if (keepMillis() == 0) {
      next.accept(BlobRef.NONE);
    } else {
      var kept = new SnapshotIndex.Batches(ordering.batchesUpTo(draft.progress.position()));
      List<BlobRef> input =
          BlobRef.among(kept.all().stream().flatMap(batch -> batch.parts().stream()));
      check(
          List.of(),
          input,
          inputEpochs,
          () ->
              jobs.insist(
                  _ -> Blobs.write(log, Streams.CATALOG, SnapshotIndex.Batches.CODEC.encode(kept)),
                  next));
    }
  }

  private long keepMillis() {
    return 1_000L * settings.keepFeedSeconds();
  }

  private Snapshot finish(Draft done) {
    Optional<Base> rebased = bases.uncommitted();
    long replacedBytes =
        rebased
            .flatMap(_ -> bases.unfinished())
            .map(full -> full.start().bytesSinceBase())
            .orElse(0L);
    return new Snapshot(
        latest.clusterId(),
        latest.fingerprintKey(),
        latest.number() + 1,
        channel.roster().generation(),
        done.progress.position(),
        done.progress.timeMillis(),
        done.progress.horizonMillis(),
        done.progress.digest(),
        Stream.concat(Stream.of(done.index), latest.recentIndexes().stream())
            .limit(SnapshotIndex.REACH)
            .toList(),
        done.marks,
        rebased.orElse(latest.base()),
        rebased.isPresent() ? latest.base() : latest.spare(),
        done.bytes + latest.bytesSinceBase() - replacedBytes,
        done.storedKinds,
        nextCheckpoints().stream().filter(kept -> kept.number() >= bases.purgeNumber()).toList(),
        ordering
            .timeline()
            .epochBefore(done.progress.position())
            .filter(_ -> isAtLeast040())
            .map(Timeline.Epoch::id)
            .orElse(0L),
        latest.partitioner());
  }

  private List<Checkpoint> nextCheckpoints() {
    // While they are dated ahead, only the last one tells the next leader how much time has passed.
    boolean areAhead = lastCheckpointMillis() > clusterClock.millis();
    List<Checkpoint> kept =
        Checkpoint.after(latest, clusterClock.steadyMillis(), keepMillis(), areAhead);
    return feedStart == null ? kept : feedStart.asOldestOf(kept);
  }

  private long lastCheckpointMillis() {
    return latest.checkpoints().isEmpty() ? 0 : latest.checkpoints().getLast().wallMillis();
  }

  private void committed(Snapshot next) {
    trimmer.committed(latest, next);
    bucketKeeper.ifPresent(keeper -> keeper.committed(next, ordering.timeline()));
    latest = next;
    inputEpochs = draft.epochs;
    draft = null;
    telemetry.count("snapshots_committed", 1);
    telemetry.count("snapshot_millis", clock.realMillis() - lastCutMillis);
    channel.send(BroadcastTree.LEADER, new SnapshotCommitted(next));
    ordering.snapshotted(next.position());
    bases.snapshotCommitted(next, lastingBytes);
  }

  /** Appends the index, and calls back once it and all that it names have passed the check. */
  private void write(SnapshotIndex index, List<Long> epochs, Consumer<BlobRef> written) {
    jobs.insist(
        _ -> append(index),
        blobRef ->
            check(
                index.parts(),
                List.of(index.batches(), blobRef),
                epochs,
                () -> written.accept(blobRef)));
  }

  private void check(
      List<SnapshotPart> parts, List<BlobRef> others, List<Long> epochs, Runnable passed) {
    references.insist(
        jobs,
        Stream.concat(parts.stream().map(SnapshotPart::blobRef), others.stream()).toList(),
        epochs,
        passed);
  }

  /** Runs in a job. */
  private BlobRef append(SnapshotIndex index) {
    return Blobs.write(log, Streams.CATALOG, SnapshotIndex.CODEC.encode(index));
  }
}
