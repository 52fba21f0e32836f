package baton.server.archive;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.state.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Gives access by number to the snapshots that the log still keeps. It goes back from the latest,
 * since each delta's index names the snapshot before it.
 */
public final class RetainedSnapshots {
  private final LogReader log;
  private final Snapshot latest;

  /**
   * The latest, and then one for each {@link SnapshotIndex#REACH} further back, as far as has been
   * needed.
   */
  private final List<Snapshot> anchors = new ArrayList<>();

  private SnapshotIndex lastRead;

  public RetainedSnapshots(LogReader log, Snapshot latest) {
    this.log = log;
    this.latest = latest;
    anchors.add(latest);
  }

  public Snapshot get(long number) {
    return number == latest.number() ? latest : delta(number + 1).previous();
  }

  /** The changes between the snapshot of that number and the one before. */
  public SnapshotIndex delta(long number) {
    if (lastRead == null || lastRead.number() != number) {
      long back = latest.number() - number;
      while (anchors.size() <= back / SnapshotIndex.REACH) {
        anchors.add(get(anchors.getLast().number() - SnapshotIndex.REACH));
      }
      Snapshot anchor = anchors.get((int) (back / SnapshotIndex.REACH));
      lastRead =
          SnapshotIndex.CODEC.decode(
              log.state(number, anchor.recentIndexes().get((int) (back % SnapshotIndex.REACH))));
    }
    return lastRead;
  }

  /** The newest that holds no position from that one on. Empty if it has been trimmed. */
  public Optional<Snapshot> lastBefore(long endPosition) {
    long oldest = latest.oldestKeptNumber();
    Snapshot found = latest;
    try {
      while (found.position() > endPosition && found.number() > oldest) {
        Snapshot far = get(Math.max(oldest, found.number() - SnapshotIndex.REACH));
        found = far.position() > endPosition ? far : get(found.number() - 1);
      }
    } catch (LogTrimmed overtaken) {
      // A stride goes further back than the one that is wanted, which may well be kept.
      throw new LogUnavailable("the log was trimmed while it was searched", overtaken);
    }
    return found.position() > endPosition ? Optional.empty() : Optional.of(found);
  }

  /**
   * Visits the indexes that make up the latest state, in the order in which they apply. A base was
   * read from changing disks, so it is exact only with the deltas on top.
   */
  public void forEachIndex(Consumer<SnapshotIndex> visitor) {
    Snapshot.Base base = latest.base();
    if (base.number() > 0) {
      visitor.accept(baseOf(latest));
    }
    for (long number = base.number() + 1; number <= latest.number(); number++) {
      visitor.accept(delta(number));
    }
  }

  /** The same indexes, the other way round. */
  public void forEachIndexFromLatest(Consumer<SnapshotIndex> visitor) {
    Snapshot.Base base = latest.base();
    for (long number = latest.number(); number > base.number(); number--) {
      visitor.accept(delta(number));
    }
    if (base.number() > 0) {
      visitor.accept(baseOf(latest));
    }
  }

  /** The index of that snapshot's base, which must not be the empty one. */
  public SnapshotIndex baseOf(Snapshot snapshot) {
    Snapshot.Base base = snapshot.base();
    return SnapshotIndex.CODEC.decode(log.state(base.number(), base.index()));
  }

  public List<Change> changes(SnapshotIndex index, SnapshotPart part) {
    return Chunk.decode(log.state(index.number(), part.blobRef()));
  }
}
