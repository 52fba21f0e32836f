package baton.server.backup;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.cluster.storage.TransferSteps;
import baton.server.archive.LogHead;
import baton.server.archive.LogReader;
import baton.server.archive.LogTrimmed;
import baton.server.archive.PartPrefetcher;
import baton.server.archive.RetainedSnapshots;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One run of an incremental backup: it copies whatever the log holds and the backup's folder lacks.
 * The latest state comes first, and older history after it, for as long as the log still has that.
 */
public final class Backup {
  /** Bounds what a restore reads to find one position. */
  static final int DELTAS_IN_A_SEGMENT = 256;

  private static final int TRIES = 3;
  private static final int INPUT_READ_BYTES = 2 << 20;

  /**
   * What a run has done.
   *
   * @param position the last up to which the backup holds every request
   * @param lastRequestPosition a later one if it also holds requests that were acknowledged above a
   *     position that is still open, and else the same
   * @param hasGap whether the log had been trimmed past the end of the run before
   * @param deployPositions for each deploy, the last position that the old code ran
   */
  public record Result(
      long position,
      long lastRequestPosition,
      long addedBytes,
      boolean hasGap,
      List<Long> deployPositions) {}

  private final LogReader log;
  private final BackupFolder folder;
  private final long bytesPerSecond;
  private final LogHead head;
  private final RetainedSnapshots snapshots;
  private final BackupListing before;
  private final List<BackupListing.Base> bases;
  private final List<BackupListing.Segment> segments;
  private final List<BackupListing.Layer> layers;
  private long nextReadNanos = System.nanoTime();
  private long addedBytes;
  private boolean hasGap;

  private Backup(
      LogReader log, BackupFolder folder, LogHead head, BackupListing before, long bytesPerSecond) {
    this.log = log;
    this.folder = folder;
    this.head = head;
    this.before = before;
    this.bytesPerSecond = bytesPerSecond;
    snapshots = new RetainedSnapshots(log, head.snapshot());
    bases = new ArrayList<>(before.bases());
    segments = new ArrayList<>(before.segments());
    layers = new ArrayList<>(before.layers());
  }

  /** If it fails, the store still holds the backup that it held before. */
  public static Result take(LogReader log, BackupStore store, long bytesPerSecond)
      throws IOException {
    try (Closeable _ = store.lock()) {
      BackupFolder folder = new BackupFolder(store);
      Optional<BackupListing> found = folder.find(true);
      for (int tries = 1; ; tries++) {
        try {
          Backup run = begin(log, folder, found, bytesPerSecond);
          for (String name : folder.publishAndFindGarbage(run.copy(true))) {
            store.delete(name);
          }
          return run.result();
        } catch (LogTrimmed trimmed) {
          if (tries == TRIES) {
            throw trimmed;
          }
        }
      }
    }
  }

  /** Reads the log's head, and refuses a log that does not continue what was found. */
  static Backup begin(
      LogReader log, BackupFolder folder, Optional<BackupListing> found, long bytesPerSecond)
      throws IOException {
    LogHead head = log.awaitSettled();
    BackupListing before = found.orElse(BackupListing.empty(head.snapshot().clusterId()));
    BackupListing settled = before.withoutUnsettledEnd();
    UnsettledCheck.Verdict verdict =
        before.endPosition() <= head.nextPosition()
                && new HistoryCheck(log, head, folder, settled).passes()
            ? UnsettledCheck.of(log, head, folder, before)
            : UnsettledCheck.Verdict.LOST;
    if (verdict != UnsettledCheck.Verdict.LOST) {
      log.secureHead(); // Or the next run could take this very log for another history.
    }
    return switch (verdict) {
      case IN_LOG -> new Backup(log, folder, head, settled, bytesPerSecond);
      case UNKNOWN -> new Backup(log, folder, head, before, bytesPerSecond);
      case LOST ->
          throw new BackupRefused(
              folder
                  + " holds a backup of another cluster, or of this one before its log was restored or put back; use a new folder.");
    };
  }

  LogHead head() {
    return head;
  }

  /** What {@link #copy} has done. */
  Result result() {
    return new Result(
        head.endPosition() - 1,
        endOfRequests() - 1,
        addedBytes,
        hasGap,
        head.code().ancestors().stream().map(old -> old.endPosition() - 1).toList());
  }

  private long endOfRequests() {
    return head.unsettled().stream()
        .filter(UnsettledCheck::hasRequests)
        .mapToLong(LoggedBatch::endPosition)
        .max()
        .orElse(head.endPosition());
  }

  /**
   * Returns the listing to publish. Unless it {@code wantsBases}, it leaves them out if the deltas
   * alone join up with what the folder holds.
   */
  BackupListing copy(boolean wantsBases) throws IOException {
    copyTail("input", head.snapshot(), head.batches(), head.endPosition());
    if (endOfRequests() > head.endPosition()) {
      // These were acknowledged too. Each run has its own file, so that a failed one harms none.
      List<LoggedBatch> all =
          Stream.concat(head.batches().stream(), head.unsettled().stream()).toList();
      String kind = BackupListing.Segment.UNSETTLED + "-" + System.currentTimeMillis();
      copyTail(kind, head.snapshot(), all, head.nextPosition());
    }
    if (log.tailOfCheckedSnapshot().orElse(null) instanceof ControlLogState.Tail tail
        && tail.snapshot().number() < head.snapshot().number()
        && tail.batches().getLast().endPosition() == head.endPosition()) {
      copyTail("input", tail.snapshot(), tail.batches(), head.endPosition());
    }
    List<BackupListing.Release> releases = copyCode();
    hasGap = !copyState(wantsBases) && !before.segments().isEmpty();
    segments.sort(Comparator.comparingLong(BackupListing.Segment::firstNumber));
    return new BackupListing(
        head.version(), before.clusterId(), head.code().hash(), releases, bases, segments, layers);
  }

  /**
   * The log trims input within seconds of the next snapshot, so this comes first, and is not paced.
   */
  private void copyTail(String kind, Snapshot start, List<LoggedBatch> batches, long endPosition)
      throws IOException {
    if (segments.stream()
        .filter(old -> !old.hasUnsettledBatches())
        .anyMatch(old -> old.firstNumber() == start.number() && old.endPosition() == endPosition)) {
      return;
    }
    try (BackupFolder.Draft file = folder.create(kind + "-" + start.number() + "-" + endPosition)) {
      addedBytes += file.add(new BackupRecord.Cut(start));
      for (LoggedBatch logged : batches) {
        addedBytes += file.add(new BackupRecord.Input(log.input(start.number(), logged)));
      }
      if (!head.timeline().equals(Timeline.EMPTY)) {
        addedBytes += file.add(new BackupRecord.History(head.timeline()));
      }
      segments.add(
          new BackupListing.Segment(
              file.finish(), start.number(), start.number(), start.position(), endPosition));
    }
  }

  /** Oldest first. */
  static List<DeployedCode.Ancestor> releasesOf(DeployedCode code) {
    List<DeployedCode.Ancestor> all = new ArrayList<>(code.ancestors());
    all.add(new DeployedCode.Ancestor(code.blobRef(), Long.MAX_VALUE));
    return all;
  }

  /** A cluster's releases only grow in number, so the folder has the first few. */
  private List<BackupListing.Release> copyCode() throws IOException {
    List<DeployedCode.Ancestor> all = releasesOf(head.code());
    List<BackupListing.Release> releases = new ArrayList<>();
    for (int i = 0; i < all.size(); i++) {
      if (i < before.releases().size()) {
        releases.add(
            new BackupListing.Release(before.releases().get(i).file(), all.get(i).endPosition()));
        continue;
      }
      try (BackupFolder.Draft file = folder.create("code-" + i)) {
        add(file, new BackupRecord.Jar(log.code(all.get(i).blobRef())));
        releases.add(new BackupListing.Release(file.finish(), all.get(i).endPosition()));
      }
    }
    return releases;
  }

  /** Goes back a base at a time. Returns whether it got to where the folder's snapshots end. */
  private boolean copyState(boolean wantsBases) throws IOException {
    long held =
        before.segments().stream().mapToLong(BackupListing.Segment::lastNumber).max().orElse(0);
    long oldestKept = head.snapshot().oldestKeptNumber();
    if (!wantsBases && !before.segments().isEmpty() && held >= oldestKept) {
      copyDeltas(held, head.snapshot().number());
      return true;
    }
    Snapshot.Base base = head.snapshot().base();
    if (Math.max(held, base.number()) < oldestKept) {
      copyLayered(base, held, wantsBases);
      return false;
    }
    // A layer may soon replace the deltas, so they come first.
    copyDeltas(Math.max(held, base.number()), head.snapshot().number());
    copyBase(base);
    try {
      while (base.number() > held) {
        Snapshot.Base earlier = snapshots.get(base.number()).base();
        long from = Math.max(held, earlier.number());
        if (from < oldestKept) {
          return false;
        }
        copyDeltas(from, base.number());
        if (earlier.number() > held) {
          copyBase(earlier);
        }
        base = earlier;
      }
      return true;
    } catch (LogTrimmed meanwhile) {
      return false;
    }
  }

  /** For when layers have replaced deltas that the folder lacks. It copies only those layers. */
  private void copyLayered(Snapshot.Base base, long held, boolean wantsBases) throws IOException {
    copyDeltas(base.lastNumber(), head.snapshot().number());
    if (wantsBases || base.number() > held) {
      copyBase(base);
    }
    for (SnapshotIndex layer : log.layersAfter(Math.max(held, base.number()), base)) {
      long after = layer.beneath().orElseThrow().lastNumber();
      layers.add(
          new BackupListing.Layer(
              writeChanges("layer-" + after + "-" + layer.number(), layer), after, layer.number()));
    }
    if (!head.snapshot().checkpoints().isEmpty()) {
      try {
        copyDeltas(head.snapshot().oldestKeptNumber(), base.lastNumber());
      } catch (LogTrimmed meanwhile) {
        // They would only have let more positions be restored.
      }
    }
  }

  private void copyBase(Snapshot.Base base) throws IOException {
    if (lacks(base)) {
      bases.add(writeBase(base));
    }
  }

  boolean lacks(Snapshot.Base base) {
    return base.number() > 0 && bases.stream().noneMatch(old -> old.number() == base.number());
  }

  BackupListing.Base writeBase(Snapshot.Base base) throws IOException {
    return new BackupListing.Base(
        writeChanges("base-" + base.number(), log.fullCopyOf(base)), base.number());
  }

  private BackupListing.Stored writeChanges(String name, SnapshotIndex index) throws IOException {
    try (BackupFolder.Draft file = folder.create(name)) {
      file.expect(index.parts().stream().mapToLong(part -> part.blobRef().length()).sum());
      copyAhead(ahead -> addChanges(file, index, ahead));
      return file.finish();
    }
  }

  private void copyDeltas(long afterNumber, long lastNumber) throws IOException {
    for (long first = afterNumber; first < lastNumber; first += DELTAS_IN_A_SEGMENT) {
      long last = Math.min(lastNumber, first + DELTAS_IN_A_SEGMENT);
      try (BackupFolder.Draft file = folder.create("deltas-" + first + "-" + last)) {
        Snapshot start = snapshots.get(first);
        add(file, new BackupRecord.Cut(start));
        copyAhead(ahead -> addDeltas(file, start.number(), last, ahead));
        segments.add(
            new BackupListing.Segment(
                file.finish(), first, last, start.position(), snapshots.get(last).position()));
      }
    }
  }

  private void addDeltas(BackupFolder.Draft file, long after, long last, PartPrefetcher ahead) {
    for (long number = after + 1; number <= last; number++) {
      SnapshotIndex delta = snapshots.delta(number);
      ahead.then(() -> addInput(file, delta));
      addChanges(file, delta, ahead);
      BackupRecord cut = new BackupRecord.Cut(snapshots.get(number));
      ahead.then(() -> addInTurn(file, cut));
    }
  }

  private void copyAhead(Consumer<PartPrefetcher> copy) throws IOException {
    try (PartPrefetcher ahead = new PartPrefetcher(log)) {
      copy.accept(ahead);
      ahead.finish();
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }

  private void addInput(BackupFolder.Draft file, SnapshotIndex delta) {
    long after = delta.previous().number();
    if (delta.batches().equals(BlobRef.NONE) || after < head.snapshot().oldestInputNumber()) {
      return;
    }
    try {
      List<LoggedBatch> all =
          SnapshotIndex.Batches.CODEC.decode(log.state(delta.number(), delta.batches())).all();
      for (List<LoggedBatch> some : TransferSteps.of(all, Backup::bytesApart, INPUT_READ_BYTES)) {
        log.input(after, some).forEach(each -> addInTurn(file, new BackupRecord.Input(each)));
      }
    } catch (LogTrimmed meanwhile) {
      // The delta still restores the end of this interval.
    }
  }

  private static int bytesApart(LoggedBatch batch) {
    return BlobRef.among(batch.parts().stream()).stream().mapToInt(BlobRef::length).sum();
  }

  private void addChanges(BackupFolder.Draft file, SnapshotIndex index, PartPrefetcher ahead) {
    for (SnapshotPart part : index.parts()) {
      ahead.add(
          index,
          part,
          bytes ->
              addInTurn(
                  file,
                  new BackupRecord.Changes(
                      new Chunk(part.partitions(), bytes, part.plainBytes()))));
    }
  }

  /** Only within {@link #copyAhead}, which unwraps its failure. */
  private void addInTurn(BackupFolder.Draft file, BackupRecord item) {
    try {
      add(file, item);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** A slow read earns no burst afterwards, since the log is then most likely busy. */
  private void add(BackupFolder.Draft file, BackupRecord item) throws IOException {
    int bytes = file.add(item);
    addedBytes += bytes;
    long now = System.nanoTime();
    nextReadNanos = Math.max(now, nextReadNanos + TimeUnit.SECONDS.toNanos(bytes) / bytesPerSecond);
    LockSupport.parkNanos(nextReadNanos - now);
  }
}
