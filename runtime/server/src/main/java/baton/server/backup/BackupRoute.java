package baton.server.backup;

import baton.engine.cluster.storage.Chunk;
import baton.server.backup.BackupListing.Layer;
import baton.server.backup.BackupListing.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The files of a backup that lead from a base to a later snapshot.
 *
 * @param merged the layers over any gaps between segments, and in that form the segments before
 *     each. Only their changes count.
 * @param deltas the segments from the last gap on
 */
record BackupRoute(long baseNumber, List<Layer> merged, List<Segment> deltas) {
  static Optional<BackupRoute> between(BackupListing listing, long baseNumber, long lastNumber) {
    BackupRoute route = new BackupRoute(baseNumber, List.of(), List.of());
    for (long reached = baseNumber; reached < lastNumber; ) {
      long from = reached;
      Optional<Segment> segment =
          listing.segments().stream()
              .filter(each -> each.firstNumber() <= from && each.lastNumber() > from)
              .findFirst();
      Optional<Layer> layer =
          listing.layers().stream()
              .filter(each -> each.afterNumber() <= from && each.lastNumber() > from)
              .filter(each -> each.lastNumber() <= lastNumber)
              .findFirst();
      if (segment.isPresent()) {
        route = new BackupRoute(baseNumber, route.merged, appended(route.deltas, segment.get()));
        reached = segment.get().lastNumber();
      } else if (layer.isPresent()) {
        route =
            new BackupRoute(baseNumber, appended(route.keeping(0).merged, layer.get()), List.of());
        reached = layer.get().lastNumber();
      } else {
        return Optional.empty();
      }
    }
    return Optional.of(route);
  }

  /** The deltas follow the snapshot of this number. */
  long mergedNumber() {
    return merged.isEmpty() ? baseNumber : merged.getLast().lastNumber();
  }

  /** The same, with at most that many segments left as deltas. */
  BackupRoute keeping(int segmentCount) {
    int firstKept = Math.max(0, deltas.size() - segmentCount);
    List<Layer> more = new ArrayList<>(merged);
    long reached = mergedNumber();
    for (Segment segment : deltas.subList(0, firstKept)) {
      more.add(new Layer(segment.file(), reached, segment.lastNumber()));
      reached = segment.lastNumber();
    }
    return new BackupRoute(baseNumber, more, deltas.subList(firstKept, deltas.size()));
  }

  /** Visits the chunks of what is merged, in the order in which they apply. */
  void readMerged(BackupFolder folder, Consumer<Chunk> visitor) throws IOException {
    for (Layer step : merged) {
      boolean[] isWanted = {true};
      folder.read(
          step.file(),
          item -> {
            if (item instanceof BackupRecord.Cut cut) {
              isWanted[0] = cut.snapshot().number() >= step.afterNumber();
            } else if (item instanceof BackupRecord.Changes(Chunk chunk) && isWanted[0]) {
              visitor.accept(chunk);
            }
          });
    }
  }

  private static <T> List<T> appended(List<T> old, T added) {
    List<T> all = new ArrayList<>(old);
    all.add(added);
    return all;
  }
}
