package baton.server.backup;

import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.server.archive.LogHead;
import baton.server.archive.LogReader;
import baton.server.archive.RetainedSnapshots;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Tells whether a log has the batches that a backup's last run saved above a gap, or from spools.
 * An old copy of the log may have all of the settled history and lack those, and the backup has
 * their only copy.
 */
final class UnsettledCheck {
  enum Verdict {
    IN_LOG,
    LOST,

    /** The log has been trimmed of all that could tell. */
    UNKNOWN
  }

  private final LogReader log;
  private final LogHead head;
  private final BackupListing.Segment segment;

  /** The segment's batches and voids above the settled position. */
  private final List<LoggedBatch> unsettled = new ArrayList<>();

  private Timeline heldTimeline = Timeline.EMPTY;

  private UnsettledCheck(LogReader log, LogHead head, BackupListing.Segment segment) {
    this.log = log;
    this.head = head;
    this.segment = segment;
  }

  /** The log must have passed the {@link HistoryCheck} of the listing's settled part. */
  static Verdict of(LogReader log, LogHead head, BackupFolder folder, BackupListing listing)
      throws IOException {
    if (listing.unsettledEnd().isEmpty()) {
      return Verdict.IN_LOG;
    }
    UnsettledCheck check = new UnsettledCheck(log, head, listing.unsettledEnd().get());
    check.read(folder, listing.withoutUnsettledEnd().endPosition());
    return check.judge();
  }

  /** A void has none. */
  static boolean hasRequests(LoggedBatch batch) {
    return !batch.parts().isEmpty();
  }

  private void read(BackupFolder folder, long settledPosition) throws IOException {
    folder.read(
        segment.file(),
        item -> {
          if (item instanceof BackupRecord.History(Timeline timeline)) {
            heldTimeline = timeline;
          } else if (item instanceof BackupRecord.Input(LoggedBatch input)
              && input.endPosition() > settledPosition) {
            unsettled.add(input);
          }
        });
  }

  private Verdict judge() {
    List<LoggedBatch> unseen = new ArrayList<>(unsettled);
    unseen.removeIf(batch -> !hasRequests(batch) || hasItsLeaderSettled(batch));
    if (unseen.isEmpty()) {
      return Verdict.IN_LOG;
    }
    strikeOff(unseen, head.batches());
    strikeOff(unseen, head.unsettled());
    RetainedSnapshots snapshots = new RetainedSnapshots(log, head.snapshot());
    Snapshot cut =
        snapshots.get(Math.max(segment.firstNumber(), head.snapshot().oldestKeptNumber()));
    while (cut.position() < segment.endPosition() && cut.number() < head.snapshot().number()) {
      SnapshotIndex delta = snapshots.delta(cut.number() + 1);
      long firstPosition = cut.position();
      cut = snapshots.get(delta.number());
      if (!delta.batches().equals(BlobRef.NONE)) {
        strikeOff(
            unseen,
            SnapshotIndex.Batches.CODEC.decode(log.state(delta.number(), delta.batches())).all());
        if (endsBetween(unseen, firstPosition, cut.position())) {
          return Verdict.LOST;
        }
      }
    }
    if (unseen.isEmpty()) {
      return Verdict.IN_LOG;
    } else if (cut.position() == segment.endPosition()) {
      return cut.digest() == unsettled.getLast().digest() ? Verdict.IN_LOG : Verdict.LOST;
    }
    return endsBetween(unseen, head.snapshot().position(), Long.MAX_VALUE)
            || wereGivenOutAgain(unseen.getFirst())
        ? Verdict.LOST
        : Verdict.UNKNOWN;
  }

  /**
   * A leader places each batch once, and any other that settles a position begins an epoch at or
   * before it. That says nothing of later batches, which only spools may have held.
   */
  private boolean hasItsLeaderSettled(LoggedBatch batch) {
    Optional<Timeline.Epoch> held = heldTimeline.epochBefore(batch.endPosition());
    return head.endPosition() >= batch.endPosition()
        && held.isPresent()
        && held.equals(head.timeline().epochBefore(batch.endPosition()));
  }

  /**
   * In a log that has lost nothing, only the epoch that closes the gaps begins within the segment.
   * It begins at a void, and has the time of the batch after that.
   */
  private boolean wereGivenOutAgain(LoggedBatch held) {
    List<Timeline.Epoch> added =
        head.timeline().epochs().stream()
            .filter(epoch -> epoch.firstPosition() < segment.endPosition())
            .filter(epoch -> !heldTimeline.epochs().contains(epoch))
            .toList();
    return added.size() > 1
        || added.stream()
            .anyMatch(
                epoch ->
                    epoch.firstPosition() >= held.batch().firstPosition()
                        || epoch.firstTimeMillis() > held.batch().timeMillis());
  }

  /** A leader places each batch once, and its seeds are in the batch's header. */
  private static void strikeOff(List<LoggedBatch> unseen, List<LoggedBatch> logged) {
    for (LoggedBatch seen : logged) {
      if (hasRequests(seen)) {
        unseen.removeIf(
            held -> held.batch().equals(seen.batch()) && held.endPosition() == seen.endPosition());
      }
    }
  }

  private static boolean endsBetween(List<LoggedBatch> batches, long after, long upTo) {
    return batches.stream()
        .anyMatch(each -> each.endPosition() > after && each.endPosition() <= upTo);
  }
}
