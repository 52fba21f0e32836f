package baton.server.backup;

import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.server.backup.BackupListing.Segment;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Joins consecutive segments of deltas, and the input that runs saved between their snapshots, into
 * one segment that restores every position that they could.
 */
final class SegmentMerger {
  private final BackupFolder folder;
  private final List<Segment> parts;
  private final Segment first;
  private final Segment last;

  /** The segments of settled input alone that begin at one of those snapshots, but the last. */
  private final List<Segment> tails;

  /** Where the last cut that was written lies, or the input since that ends. */
  private long reached;

  SegmentMerger(BackupFolder folder, BackupListing listing, List<Segment> parts) {
    this.folder = folder;
    this.parts = parts;
    first = parts.getFirst();
    last = parts.getLast();
    tails =
        listing.segments().stream()
            .filter(each -> each.deltaCount() == 0 && !each.hasUnsettledBatches())
            .filter(each -> each.firstNumber() >= first.firstNumber())
            .filter(each -> each.firstNumber() < last.lastNumber())
            .toList();
  }

  /** Whether the merged segment holds all of that one. */
  boolean replaces(Segment old) {
    return parts.contains(old) || (tails.contains(old) && old.endPosition() <= last.endPosition());
  }

  /** Each segment begins with the cut that the one before it ends with, which is kept only once. */
  Segment write() throws IOException {
    try (BackupFolder.Draft file =
        folder.create("deltas-" + first.firstNumber() + "-" + last.lastNumber())) {
      file.expect(parts.stream().mapToLong(part -> part.file().bytes()).sum());
      for (Segment part : parts) {
        folder.read(
            part.file(),
            item -> {
              if (!(item instanceof BackupRecord.Cut(Snapshot cut))) {
                add(file, item);
              } else if (cut.number() > part.firstNumber() || part.equals(first)) {
                addInputBefore(cut, file);
                file.add(item);
                reached = cut.position();
              }
            });
      }
      return new Segment(
          file.finish(),
          first.firstNumber(),
          last.lastNumber(),
          first.firstPosition(),
          last.endPosition());
    }
  }

  /** A tail has no holes, and may run past later snapshots, so the one that ends last has all. */
  private void addInputBefore(Snapshot cut, BackupFolder.Draft file) throws IOException {
    Optional<Segment> longest =
        tails.stream()
            .filter(tail -> tail.firstNumber() < cut.number())
            .filter(tail -> reached < Math.min(tail.endPosition(), cut.position()))
            .max(Comparator.comparingLong(Segment::endPosition));
    if (longest.isPresent()) {
      folder.read(
          longest.get().file(),
          item -> {
            if (item instanceof BackupRecord.Input(LoggedBatch input)
                && input.endPosition() > reached
                && input.batch().firstPosition() < cut.position()) {
              add(file, item);
            }
          });
    }
  }

  private void add(BackupFolder.Draft file, BackupRecord item) throws IOException {
    file.add(item);
    if (item instanceof BackupRecord.Input(LoggedBatch input)) {
      reached = input.endPosition();
    }
  }
}
