package baton.server.backup;

import baton.engine.batch.BatchPart;
import baton.engine.cluster.code.ProgramCache;
import baton.engine.cluster.control.ControlEntry;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.Layers;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.Restored;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.StreamOffsets;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.storage.BaseFiles;
import baton.engine.cluster.storage.BasePlace;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.cluster.storage.SnapshotStamp;
import baton.engine.cluster.storage.TransferSteps;
import baton.server.archive.LogHead;
import baton.server.archive.Mark;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Fills an empty log from a backup. The snapshot record is written last, so an interrupted restore
 * leaves a log that no worker serves, and that can be filled again. The cluster gets a new ID, so
 * workers set aside what their disks hold of the old one.
 */
public final class BackupRestorer {
  /** Opens a log, and has the restorer {@link #fill} it. */
  public interface Filling {
    void fillBy(BackupRestorer restorer) throws IOException, InterruptedException;
  }

  private static final int MAX_BEGINNINGS = 5;
  private static final int APPEND_BYTES = 4 << 20;
  private static final int TRIES = 20;

  /** A record of the control log may exceed this by one manifest. */
  private static final int RECORD_BYTES = Log.MAX_RECORD_BYTES / 2;

  private final BackupFolder folder;
  private final BackupListing listing;
  private final RestorePoint point;
  private final long wantedEnd;
  private final boolean keepsLastDeploy;
  private final long epochMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  private final long clusterId;
  private final StreamOffsets streamOffsets;
  private final List<Chunk> unwritten = new ArrayList<>();
  private final List<SnapshotPart> parts = new ArrayList<>();
  private Log log;
  private BasePlace place;

  /** Where chunks go, or null while they are those of deltas. */
  private BaseFiles files;

  private long generation;
  private int appendCount;
  private Snapshot.Base base = Snapshot.Base.EMPTY;
  private Snapshot written;

  /** What was written. A read of the log would also show what waiting workers have added since. */
  private LogHead restored;

  /** The number of the last cut that has been read from the segment in hand. */
  private long readNumber;

  /** The last snapshot whose changes have been written. Segments may overlap. */
  private long takenNumber;

  /** Checks all of the backup, and that it can restore that position, or else its last. */
  public BackupRestorer(BackupStore store, OptionalLong position) throws IOException {
    folder = new BackupFolder(store);
    listing = folder.verify();
    wantedEnd = position.isPresent() ? position.getAsLong() + 1 : listing.endPosition();
    keepsLastDeploy = position.isEmpty();
    point = RestorePoint.find(folder, listing, wantedEnd);
    requireOneHistory();
    requireCheckedSnapshot();
    clusterId = point.snapshot().idOfRestoreAt(epochMicros);
    streamOffsets = new StreamOffsets(emptySnapshot());
  }

  /**
   * Checks the backup, has it fill a log, and returns the restorer that did so. It begins anew if
   * that fails after a backup has run, since a backup deletes the files that it has replaced.
   */
  public static BackupRestorer restore(BackupStore store, OptionalLong position, Filling filling)
      throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      byte[] listing = store.readListing().orElse(null);
      try {
        BackupRestorer restorer = new BackupRestorer(store, position);
        filling.fillBy(restorer);
        return restorer;
      } catch (IOException | UncheckedIOException failure) {
        if (attempt == MAX_BEGINNINGS || Arrays.equals(listing, store.readListing().orElse(null))) {
          throw failure;
        }
      }
    }
  }

  /**
   * The backup may end in a snapshot that a replay cut within a batch. That replay may have
   * differed, which a worker finds out only if it is given all of the batch.
   */
  private void requireCheckedSnapshot() throws IOException {
    BackupListing.Segment tail = listing.segments().getLast();
    folder.read(
        tail.file(),
        item -> {
          if (item instanceof BackupRecord.Input(LoggedBatch logged)
              && logged.batch().firstPosition() < point.snapshot().position()
              && logged.batch().firstPosition() < tail.firstPosition()
              && logged.endPosition() > point.endPosition()) {
            throw new BackupRefused(
                "The backup was taken during a replay of positions %d to %d, which may have differed from the first run; restore a position before or after those."
                    .formatted(logged.batch().firstPosition(), logged.endPosition() - 1));
          }
        });
  }

  /** 0.2.0 could add the deltas of one history to those of another. */
  private void requireOneHistory() throws IOException {
    Map<Long, SnapshotStamp> seen = new HashMap<>();
    seen.put(point.snapshot().number(), SnapshotStamp.of(point.snapshot()));
    for (BackupListing.Segment segment : point.route().deltas()) {
      folder.read(
          segment.file(),
          item -> {
            if (item instanceof BackupRecord.Cut(Snapshot cut)
                && cut.number() <= point.snapshot().number()) {
              SnapshotStamp stamp = SnapshotStamp.of(cut);
              if (!seen.computeIfAbsent(cut.number(), _ -> stamp).equals(stamp)) {
                throw new BackupRefused(
                    "The backup mixes two histories of its cluster, which differ at snapshot %d; restore an earlier position, or another backup."
                        .formatted(cut.number()));
              }
            }
          });
    }
  }

  /** What the operator must know if the backup was taken while positions were open. */
  public Optional<String> warning() {
    if (point.source().hasUnsettledBatches()) {
      return Optional.of(
          "Some positions before %d were still open when the backup was taken. All that had been acknowledged is restored, but not what the cluster may have committed there later."
              .formatted(wantedEnd));
    } else if (listing.unsettledEnd().isPresent()
        && wantedEnd == listing.withoutUnsettledEnd().endPosition()) {
      return Optional.of(
          "The backup also holds acknowledged requests after position %d. To keep them, restore without --to-position."
              .formatted(wantedEnd - 1));
    }
    return Optional.empty();
  }

  /** Where the restored cluster's feed goes on. It is known once {@link #fill} has returned. */
  public Mark mark() {
    return restored.markAt(restored.endPosition() - 1);
  }

  /** Call it once. Returns the last position that it restored. */
  public long fill(Log empty) throws IOException {
    log = new SteppedLog(empty);
    place = BasePlace.at(listing.format(), log.bucket().isPresent());
    // With a bucket, the log nodes may have no room for many deltas.
    BackupRoute route = place == BasePlace.BUCKET ? point.route().keeping(1) : point.route();
    Timeline timeline = folder.timelineOf(listing);
    readUnusedLog();
    // It begins at once, or the log would pass for empty, and a cluster could be founded in it.
    DeployedCode code = writeCode();
    ControlLogState begun = begin(new Restored(code, listing.format()));
    writeBase();
    writeLayer(route);
    files = null;
    written = relocated(point.snapshot(), List.of(), 0); // It stands if no delta follows.
    takenNumber = base.lastNumber();
    for (BackupListing.Segment segment : route.deltas()) {
      readNumber = -1;
      folder.read(segment.file(), this::takeDelta);
    }
    List<LoggedBatch> input = writeInput();
    long logEnd = input.isEmpty() ? written.position() : input.getLast().endPosition();
    Timeline resumed = timeline.restoredAt(logEnd, wantedEnd, listing.endPosition(), epochMicros);
    commit(begun, input, List.of(written, resumed));
    restored = new LogHead(written, code, input, List.of(), resumed, listing.format());
    return lastPosition();
  }

  public long lastPosition() {
    return wantedEnd - 1;
  }

  /** A deploy that came after the wanted position is undone, even if no request came between. */
  private DeployedCode writeCode() throws IOException {
    List<DeployedCode.Ancestor> ancestors = new ArrayList<>();
    for (BackupListing.Release release : listing.releases()) {
      byte[] jar = folder.jarOf(release);
      BlobRef blobRef = write(Streams.CODE, jar);
      boolean isLast = release.endPosition() == Long.MAX_VALUE;
      if (isLast || (release.endPosition() >= wantedEnd && !keepsLastDeploy)) {
        String hash = isLast ? listing.codeHash() : ProgramCache.hashOf(jar);
        return new DeployedCode(blobRef, hash, point.snapshot().storedKinds().size(), ancestors);
      }
      ancestors.add(new DeployedCode.Ancestor(blobRef, release.endPosition()));
    }
    throw new IllegalStateException("a backup lists the code that still runs");
  }

  private void writeBase() throws IOException {
    if (point.base().isEmpty()) {
      return;
    }
    long number = point.route().baseNumber();
    files = BaseFiles.of(log, place, number, emptySnapshot());
    folder.read(point.base().get().file(), item -> add(((BackupRecord.Changes) item).chunk()));
    SnapshotIndex index = new SnapshotIndex(number, emptySnapshot(), takeParts());
    base =
        new Snapshot.Base(
            index.number(),
            insist(() -> files.writeIndex(index)),
            bytesOf(index),
            Snapshot.Base.EMPTY.streamOffsets());
  }

  /** A layer may have a key many times, so the chunks are copied as they are. */
  private void writeLayer(BackupRoute route) throws IOException {
    if (route.merged().isEmpty()) {
      return;
    }
    long number = route.mergedNumber();
    files = BaseFiles.of(log, place, base.number(), emptySnapshot());
    route.readMerged(folder, this::add);
    SnapshotIndex index =
        new SnapshotIndex(
            number, emptySnapshot(), takeParts(), BlobRef.NONE, Optional.of(base), List.of());
    BlobRef blobRef = insist(() -> files.writeIndex(index));
    base = base.with(new Layers(number, blobRef, 1, bytesOf(index), 0, 0, base.streamOffsets()));
  }

  private Snapshot emptySnapshot() {
    return Snapshot.first(clusterId, 0, point.snapshot().partitioner());
  }

  private void takeDelta(BackupRecord item) {
    boolean isInWantedDelta = readNumber >= takenNumber && readNumber < point.snapshot().number();
    if (item instanceof BackupRecord.Changes(Chunk chunk) && isInWantedDelta) {
      add(chunk);
    } else if (item instanceof BackupRecord.Cut(Snapshot cut)) {
      if (cut.number() == base.lastNumber() && takenNumber == cut.number()) {
        written = relocated(cut, List.of(), 0);
      } else if (isInWantedDelta) {
        takenNumber = cut.number();
        SnapshotIndex index = new SnapshotIndex(cut.number(), written, takeParts());
        BlobRef blobRef = write(Streams.CATALOG, SnapshotIndex.CODEC.encode(index));
        written =
            relocated(
                cut,
                Stream.concat(Stream.of(blobRef), written.recentIndexes().stream())
                    .limit(SnapshotIndex.REACH)
                    .toList(),
                written.bytesSinceBase() + bytesOf(index));
      }
      readNumber = cut.number();
    }
  }

  /**
   * A snapshot from before the base was finished must not claim it, or a later backup would trust
   * it.
   */
  private Snapshot relocated(Snapshot old, List<BlobRef> indexes, long bytesSinceBase) {
    return new Snapshot(
        clusterId,
        old.fingerprintKey(),
        old.number(),
        0,
        old.position(),
        old.timeMillis(),
        old.horizonMillis(),
        old.digest(),
        indexes,
        streamOffsets.offsets(),
        old.base().number() >= base.number() ? base : Snapshot.Base.EMPTY,
        base,
        bytesSinceBase,
        old.storedKinds(),
        List.of(),
        0,
        old.partitioner());
  }

  private List<LoggedBatch> writeInput() throws IOException {
    List<LoggedBatch> batches = new ArrayList<>();
    folder.read(
        point.source().file(),
        item -> {
          // A replay may have cut a snapshot within a batch, which then comes on both sides of it.
          long reached = batches.isEmpty() ? written.position() : batches.getLast().endPosition();
          if (item instanceof BackupRecord.Input(LoggedBatch whole)
              && whole.endPosition() > reached
              && Math.max(reached, whole.batch().firstPosition()) < point.endPosition()) {
            batches.add(writeBatch(whole));
          }
        });
    return batches;
  }

  private LoggedBatch writeBatch(LoggedBatch whole) {
    boolean isCutShort = whole.endPosition() > point.endPosition();
    List<byte[]> blobs =
        Blobs.readPayloads(log, whole.parts()).stream()
            .map(bytes -> isCutShort ? BatchPart.before(point.endPosition(), bytes) : bytes)
            .toList();
    List<BlobRef> blobRefs = insist(() -> Blobs.write(log, Streams.input(0), blobs));
    return isCutShort
        ? new LoggedBatch(
            whole.batch(),
            point.endPosition(),
            List.copyOf(blobRefs),
            LoggedBatch.UNKNOWN_DIGEST,
            whole.memoryBytes())
        : whole.withParts(List.copyOf(blobRefs));
  }

  /** A claim alone, or what an interrupted restore has left, holds nothing that could be lost. */
  private ControlLogState readUnusedLog() throws BackupRefused {
    ControlLogState logState = confirmed(() -> ControlLogState.read(log));
    if (logState.snapshot().isPresent()) {
      throw new BackupRefused(
          "The log is not empty; restore into new log nodes, or a new --topic.");
    }
    return logState;
  }

  /** Starts a generation that has no members. Returns the log's state after its first record. */
  private ControlLogState begin(Restored first) throws BackupRefused {
    ClusterMember self = new ClusterMember("restore", "restore:1", "", epochMicros);
    ControlLogState logState = readUnusedLog();
    logState = appendAndRead(new ControlRecord.Claim(logState.generation(), self), logState);
    if (!logState.isFreshlyClaimedBy(self) || logState.snapshot().isPresent()) {
      throw usedMeanwhile();
    }
    generation = logState.generation();
    return append(List.of(first), logState);
  }

  private void commit(ControlLogState begun, List<LoggedBatch> input, List<ControlEntry> last)
      throws BackupRefused {
    ControlLogState logState = begun;
    List<Manifest> manifests = input.stream().map(Manifest::of).toList();
    for (List<Manifest> some : TransferSteps.of(manifests, BackupRestorer::bytesOf, RECORD_BYTES)) {
      logState = append(some, logState);
    }
    logState = append(last, logState);
    if (logState.snapshot().filter(latest -> latest.clusterId() == clusterId).isEmpty()) {
      throw usedMeanwhile();
    }
  }

  private ControlLogState append(List<? extends ControlEntry> entries, ControlLogState before)
      throws BackupRefused {
    if (before.generation() != generation) {
      throw usedMeanwhile();
    }
    return appendAndRead(
        new ControlRecord.LeaderAppend(generation, before.lastCommitted(), List.copyOf(entries)),
        before);
  }

  /** A second copy of the record is ignored. */
  private ControlLogState appendAndRead(ControlRecord record, ControlLogState before) {
    insist(() -> record.appendTo(log));
    return confirmed(() -> before.readOn(log));
  }

  private ControlLogState confirmed(Supplier<ControlLogState> read) {
    return insist(
        () -> {
          log.confirmEnd(Streams.CONTROL);
          return read.get();
        });
  }

  private static BackupRefused usedMeanwhile() {
    return new BackupRefused(
        "Another process used the log before the restore had finished; restore into an empty log.");
  }

  private static int bytesOf(Manifest manifest) {
    return new ControlRecord.LeaderAppend(0, 0, List.of(manifest)).toBytes().length;
  }

  private void add(Chunk chunk) {
    unwritten.add(chunk);
    if (unwritten.stream().mapToLong(each -> each.bytes().length).sum() >= APPEND_BYTES) {
      appendChunks();
    }
  }

  private List<SnapshotPart> takeParts() {
    appendChunks();
    List<SnapshotPart> taken = List.copyOf(parts);
    parts.clear();
    return taken;
  }

  private void appendChunks() {
    for (SnapshotPart part :
        insist(
            () ->
                files != null
                    ? files.writeParts(unwritten, appendCount++)
                    : Chunk.appendAll(
                        log, Streams.delta(appendCount++, listing.format()), unwritten))) {
      streamOffsets.note(part.blobRef());
      parts.add(part);
    }
    unwritten.clear();
  }

  private BlobRef write(int stream, byte[] blob) {
    return insist(() -> Blobs.write(log, stream, blob));
  }

  private static long bytesOf(SnapshotIndex index) {
    return index.parts().stream().mapToLong(SnapshotPart::plainBytes).sum();
  }

  private static <T> T insist(Supplier<T> work) {
    for (int tries = 1; ; tries++) {
      try {
        return work.get();
      } catch (LogUnavailable failure) {
        if (tries == TRIES) {
          throw failure;
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(500));
      }
    }
  }
}
