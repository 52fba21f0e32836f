package baton.server.backup;

import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotStamp;
import baton.server.archive.LogHead;
import baton.server.archive.LogReader;
import baton.server.archive.RetainedSnapshots;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells whether a log continues the history that a backup's folder holds. After old copies of a log
 * have been put back, it has the same ID and soon the same positions, but other contents.
 */
final class HistoryCheck {
  private final LogReader log;
  private final LogHead head;
  private final BackupFolder folder;
  private final BackupListing listing;

  /** The folder's last snapshot. */
  private Snapshot cut;

  /** Its batches after that, by their first positions. */
  private final Map<Long, LoggedBatch> tail = new HashMap<>();

  HistoryCheck(LogReader log, LogHead head, BackupFolder folder, BackupListing listing) {
    this.log = log;
    this.head = head;
    this.folder = folder;
    this.listing = listing;
  }

  /** Call it once. */
  boolean passes() throws IOException {
    return listing.clusterId() == head.snapshot().clusterId()
        && listing.endPosition() <= head.endPosition()
        && hasTheSameReleases()
        && (listing.segments().isEmpty() || hasTheSameEnd());
  }

  /** Deploys come between snapshots, so equal snapshots do not show this. */
  private boolean hasTheSameReleases() throws IOException {
    List<DeployedCode.Ancestor> logged = Backup.releasesOf(head.code());
    if (logged.size() < listing.releases().size()) {
      return false;
    }
    for (int i = 0; i < listing.releases().size(); i++) {
      BackupListing.Release held = listing.releases().get(i);
      BlobRef blobRef = logged.get(i).blobRef();
      long endPosition = logged.get(i).endPosition();
      boolean ranAsLong =
          held.endPosition() == Long.MAX_VALUE
              ? endPosition >= listing.endPosition()
              : endPosition == held.endPosition();
      if (!ranAsLong
          || !folder
              .stampOf(held)
              .equals(new BackupFolder.JarStamp(blobRef.length(), blobRef.checksum()))) {
        return false;
      }
    }
    return true;
  }

  private boolean hasTheSameEnd() throws IOException {
    readEnd();
    Snapshot latest = head.snapshot();
    RetainedSnapshots snapshots = new RetainedSnapshots(log, latest);
    long end = listing.endPosition();
    boolean isForgotten = head.timeline().hasForgotten(end);
    if (!isForgotten
        && !head.timeline().epochBefore(end).equals(folder.timelineOf(listing).epochBefore(end))) {
      return false;
    }
    // The rest is for what 0.2.0 ran, which has no epochs, and for epochs that are forgotten.
    if (cut.number() < latest.oldestKeptNumber()) {
      return !isForgotten && snapshots.get(latest.oldestKeptNumber()).position() >= cut.position();
    }
    if (cut.number() > latest.number()
        || !SnapshotStamp.of(cut).equals(SnapshotStamp.of(snapshots.get(cut.number())))) {
      return false;
    }
    if (cut.number() == latest.number()) {
      return agreesWithTail(head.batches());
    }
    SnapshotIndex delta = snapshots.delta(cut.number() + 1);
    return delta.batches().equals(BlobRef.NONE)
        ? agreesWithTail(snapshots.get(delta.number()))
        : agreesWithTail(
            SnapshotIndex.Batches.CODEC.decode(log.state(delta.number(), delta.batches())).all());
  }

  private void readEnd() throws IOException {
    folder.read(
        listing.lastSegment().file(),
        item -> {
          if (item instanceof BackupRecord.Cut(Snapshot snapshot)) {
            cut = snapshot;
            tail.clear();
          } else if (item instanceof BackupRecord.Input(LoggedBatch input) && hasPositions(input)) {
            tail.put(input.batch().firstPosition(), input.withParts(List.of()));
          }
        });
  }

  /** Where two histories part, each has a batch of its own that begins at the same position. */
  private boolean agreesWithTail(List<LoggedBatch> logged) {
    return logged.stream()
        .filter(HistoryCheck::hasPositions)
        .allMatch(
            batch -> {
              LoggedBatch held = tail.get(batch.batch().firstPosition());
              return held == null || held.equals(batch.withParts(List.of()));
            });
  }

  /**
   * Without the log's input, only a snapshot at the end of one of these batches can be compared.
   */
  private boolean agreesWithTail(Snapshot next) {
    return tail.values().stream()
        .filter(batch -> batch.endPosition() == next.position())
        .allMatch(
            batch ->
                batch.digest() == next.digest() || batch.digest() == LoggedBatch.UNKNOWN_DIGEST);
  }

  private static boolean hasPositions(LoggedBatch input) {
    return input.endPosition() > input.batch().firstPosition();
  }
}
