package baton.server.backup;

import baton.engine.batch.RequestRecord;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.storage.Chunk;
import baton.engine.state.Change;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The parts of a backup that are needed to restore the state as of some position: a base, the route
 * up to a snapshot, and then the input that the source has after that snapshot, up to the end
 * position.
 *
 * @param base empty if the deltas begin with the cluster
 * @param endPosition the snapshot's own if there is no input to replay
 */
record RestorePoint(
    Optional<BackupListing.Base> base,
    BackupRoute route,
    Snapshot snapshot,
    BackupListing.Segment source,
    long endPosition) {

  static RestorePoint find(BackupFolder folder, BackupListing listing, long wantedEnd)
      throws IOException {
    if (wantedEnd > listing.endPosition()) {
      throw new BackupRefused("The backup ends at position " + (listing.endPosition() - 1) + ".");
    }
    String reason = "the log had been trimmed past it when the backup was taken";
    RestorePoint equivalent = null;
    RestorePoint withinABatch = null;
    List<BackupListing.Segment> settledFirst = new ArrayList<>(listing.segments().reversed());
    settledFirst.sort(Comparator.comparing(BackupListing.Segment::hasUnsettledBatches));
    for (BackupListing.Segment segment : settledFirst) {
      if (segment.firstPosition() > wantedEnd || segment.endPosition() < wantedEnd) {
        continue;
      } else if (segment.hasUnsettledBatches() && (equivalent != null || withinABatch != null)) {
        break;
      }
      Search search = new Search(wantedEnd);
      folder.read(segment.file(), search);
      boolean hasInput = search.inputEnd >= wantedEnd;
      Snapshot start = hasInput ? search.before : search.equivalent();
      if (start == null) {
        reason =
            "it has no input between positions %d and %d, which it can restore. A cluster keeps its input for keepFeedSeconds"
                .formatted(search.before.position() - 1, search.after.position() - 1);
        continue;
      }
      // Any older base will do, if the deltas since are here. A newer one is not exact yet.
      Optional<BackupListing.Base> base =
          listing.bases().stream()
              .filter(each -> each.number() <= start.base().number())
              .max(Comparator.comparingLong(BackupListing.Base::number));
      Optional<BackupRoute> route =
          BackupRoute.between(
              listing, base.map(BackupListing.Base::number).orElse(0L), start.number());
      if (route.isPresent()) {
        RestorePoint point =
            new RestorePoint(
                base, route.get(), start, segment, hasInput ? wantedEnd : start.position());
        if (!hasInput) {
          // A run may have saved the input itself, which ends at the very position.
          equivalent = point;
        } else if (!search.wouldFinishABatch) {
          return point;
        } else if (withinABatch == null) {
          // A replay cut it, and may have differed from the first run. An earlier one is safer.
          withinABatch = point;
        }
      }
    }
    if (equivalent != null || withinABatch != null) {
      return equivalent != null ? equivalent : withinABatch;
    }
    throw new BackupRefused(
        "The backup cannot restore position " + (wantedEnd - 1) + ": " + reason + ".");
  }

  /**
   * Finds the snapshots on either side of a position in one segment, and what lies between them.
   */
  private static final class Search implements BackupFolder.Visitor {
    private final long wantedEnd;
    private Snapshot before;
    private Snapshot after;
    private long inputEnd;

    /** Whether {@link #before} lies within a batch, all of which is wanted. */
    private boolean wouldFinishABatch;

    private boolean hasEarlierTransaction;
    private boolean hasLaterTransaction;

    Search(long wantedEnd) {
      this.wantedEnd = wantedEnd;
    }

    @Override
    public void accept(BackupRecord item) {
      if (after != null) {
        return;
      }
      switch (item) {
        case BackupRecord.Cut(Snapshot snapshot) when snapshot.position() <= wantedEnd -> {
          before = snapshot;
          inputEnd = snapshot.position();
          hasEarlierTransaction = false;
          wouldFinishABatch = false;
        }
        case BackupRecord.Cut(Snapshot snapshot) -> after = snapshot;
        case BackupRecord.Input(LoggedBatch logged) -> {
          inputEnd = logged.endPosition();
          wouldFinishABatch |=
              logged.batch().firstPosition() < before.position() && inputEnd <= wantedEnd;
        }
        case BackupRecord.Changes(Chunk chunk) when inputEnd < wantedEnd ->
            Chunk.decode(chunk.bytes()).forEach(this::note);
        case BackupRecord.Changes _, BackupRecord.Jar _, BackupRecord.History _ -> {}
      }
    }

    /** Positions have gaps, so a snapshot may hold just the wanted transactions. Else null. */
    Snapshot equivalent() {
      return !hasEarlierTransaction ? before : !hasLaterTransaction ? after : null;
    }

    private void note(Change change) {
      if (change.isRequest()) {
        boolean isEarlier = RequestRecord.decode(change.value()).reply().position() < wantedEnd;
        hasEarlierTransaction |= isEarlier;
        hasLaterTransaction |= !isEarlier;
      }
    }
  }
}
