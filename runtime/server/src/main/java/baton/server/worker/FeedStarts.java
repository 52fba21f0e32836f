package baton.server.worker;

import baton.engine.cluster.control.Checkpoint;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.server.archive.LogReader;
import baton.server.archive.RetainedSnapshots;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/**
 * Finds where the feed may begin between two checkpoints. Those of a long feed are many periods of
 * the purge apart, and erased values must not stay that much longer.
 *
 * <p>Snapshots can be found only from the latest backwards. So one walk notes all the starts that
 * fall due in the time between two checkpoints.
 */
final class FeedStarts {
  private final LogReader reader;

  /** The oldest first, at least half a period apart, and each dated by its last batch. */
  private final Deque<Checkpoint> coming = new ArrayDeque<>();

  private long notedThroughMillis;

  FeedStarts(LogReader reader) {
    this.reader = reader;
  }

  /** A snapshot that is later than the last one returned, and all of whose requests may go. */
  Optional<Checkpoint> next(Snapshot latest, Duration kept, Duration period) {
    long intervalMillis = Checkpoint.intervalMillis(kept.toMillis());
    if (intervalMillis <= period.toMillis()) {
      return Optional.empty();
    }
    long cutoffMillis = latest.timeMillis() - kept.toMillis();
    if (cutoffMillis > notedThroughMillis) {
      noteThrough(cutoffMillis + intervalMillis, latest, period.toMillis() / 2);
    }
    Checkpoint start = null;
    while (!coming.isEmpty() && coming.getFirst().wallMillis() <= cutoffMillis) {
      start = coming.removeFirst();
    }
    return Optional.ofNullable(start);
  }

  private void noteThrough(long throughMillis, Snapshot latest, long spacingMillis) {
    coming.clear();
    long oldest = latest.oldestKeptNumber();
    long wantedMillis = throughMillis;
    for (Snapshot at = latest; at.number() > oldest; ) {
      RetainedSnapshots earlier = new RetainedSnapshots(reader, at);
      Snapshot far = earlier.get(Math.max(oldest, at.number() - SnapshotIndex.REACH));
      at = far.timeMillis() > wantedMillis ? far : earlier.get(at.number() - 1);
      if (at.timeMillis() <= wantedMillis) {
        coming.addFirst(new Checkpoint(at.number(), at.timeMillis(), at.streamOffsets()));
        wantedMillis = at.timeMillis() - spacingMillis;
      }
    }
    notedThroughMillis = throughMillis;
  }
}
