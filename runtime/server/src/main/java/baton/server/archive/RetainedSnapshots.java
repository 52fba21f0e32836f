package baton.server.archive;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.cluster.storage.TransferSteps;
import baton.engine.state.Change;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Gives access by number to the snapshots that the log still keeps. It goes back from the latest,
 * since each delta's index names the snapshot before it.
 */
public final class RetainedSnapshots {
  private static final int INDEX_READ_BYTES = 512 << 10;

  private final LogReader log;
  private final Snapshot latest;

  /**
   * The latest, and then one for each {@link SnapshotIndex#REACH} further back, as far as has been
   * needed.
   */
  private final List<Snapshot> anchors = new ArrayList<>();

  private SnapshotIndex lastRead;

  /** The indexes of the deltas that follow the last that was read. */
  private final Queue<byte[]> following = new ArrayDeque<>();

  /** Of the latest snapshot's base, or null until they are needed. */
  private List<SnapshotIndex> baseIndexes;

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
      boolean isNext = lastRead != null && lastRead.number() == number - 1;
      if (!isNext || following.isEmpty()) {
        List<byte[]> read = log.state(number, indexesFrom(number, isNext ? INDEX_READ_BYTES : 1));
        following.clear();
        following.addAll(read);
      }
      lastRead = SnapshotIndex.CODEC.decode(following.remove());
    }
    return lastRead;
  }

  /** That delta's, and as many of the next as have about that size and share its anchor. */
  private List<BlobRef> indexesFrom(long number, int bytes) {
    long back = latest.number() - number;
    while (anchors.size() <= back / SnapshotIndex.REACH) {
      anchors.add(get(anchors.getLast().number() - SnapshotIndex.REACH));
    }
    Snapshot anchor = anchors.get((int) (back / SnapshotIndex.REACH));
    List<BlobRef> newestFirst =
        anchor.recentIndexes().subList(0, (int) (back % SnapshotIndex.REACH) + 1);
    return TransferSteps.of(newestFirst.reversed(), BlobRef::length, bytes).getFirst();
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
   * Visits the indexes that make up the latest state, in the order in which they apply, as their
   * parts do. A base was read from changing disks, so it is exact only with the rest on top.
   */
  public void forEachIndex(Consumer<SnapshotIndex> visitor) {
    baseIndexes().forEach(visitor);
    forEachDeltaAfter(latest.base().lastNumber(), visitor);
  }

  /**
   * Visits the changes of the parts that are wanted, in the same order. It reads ahead, so it asks
   * about a part some time before its turn, and again then.
   */
  public void forEachChunk(Predicate<SnapshotPart> isWanted, Consumer<List<Change>> visitor) {
    try (PartPrefetcher ahead = new PartPrefetcher(log)) {
      forEachIndex(index -> addParts(index, isWanted, visitor, ahead));
      ahead.finish();
    }
  }

  /**
   * Visits all chunks for a visitor that may take longer than the log keeps its deltas. It then
   * goes on with the layers that have replaced them, and so to a later state. An index may be left
   * half visited.
   *
   * @return the head whose state it has visited
   */
  public static LogHead forEachChunkCatchingUp(
      LogReader log, LogHead first, Consumer<List<Change>> visitor) {
    long[] reached = {0};
    for (LogHead head = first; ; ) {
      RetainedSnapshots snapshots = new RetainedSnapshots(log, head.snapshot());
      Snapshot.Base base = head.snapshot().base();
      try (PartPrefetcher ahead = new PartPrefetcher(log)) {
        Consumer<SnapshotIndex> visit =
            index -> {
              addParts(index, _ -> true, visitor, ahead);
              ahead.then(() -> reached[0] = index.number());
            };
        (reached[0] == 0 ? snapshots.baseIndexes() : log.layersAfter(reached[0], base))
            .forEach(visit);
        ahead.finish(); // A delta that is gone must not make it read the base again.
        snapshots.forEachDeltaAfter(Math.max(reached[0], base.lastNumber()), visit);
        ahead.finish();
        return head;
      } catch (LogTrimmed trimmed) {
        head =
            log.awaitSnapshot()
                .filter(later -> later.snapshot().base().number() == base.number())
                .filter(later -> later.code().equals(first.code()))
                .orElseThrow(() -> trimmed);
      }
    }
  }

  private static void addParts(
      SnapshotIndex index,
      Predicate<SnapshotPart> isWanted,
      Consumer<List<Change>> visitor,
      PartPrefetcher ahead) {
    for (SnapshotPart part : index.parts()) {
      if (isWanted.test(part)) {
        ahead.add(
            index,
            part,
            bytes -> {
              if (isWanted.test(part)) {
                visitor.accept(Chunk.decode(bytes));
              }
            });
      }
    }
  }

  /** The indexes of {@link #forEachIndex}, the other way round. */
  public void forEachIndexFromLatest(Consumer<SnapshotIndex> visitor) {
    for (long number = latest.number(); number > latest.base().lastNumber(); number--) {
      visitor.accept(delta(number));
    }
    baseIndexes().reversed().forEach(visitor);
  }

  /** The indexes of that snapshot's base: its full copy unless that is empty, then its layers. */
  public List<SnapshotIndex> baseOf(Snapshot snapshot) {
    Snapshot.Base base = snapshot.base();
    List<SnapshotIndex> indexes = new ArrayList<>();
    if (base.number() > 0) {
      indexes.add(log.fullCopyOf(base));
    }
    indexes.addAll(log.layersAfter(base.number(), base));
    return indexes;
  }

  private List<SnapshotIndex> baseIndexes() {
    if (baseIndexes == null) {
      baseIndexes = baseOf(latest);
    }
    return baseIndexes;
  }

  private void forEachDeltaAfter(long afterNumber, Consumer<SnapshotIndex> visitor) {
    for (long number = afterNumber + 1; number <= latest.number(); number++) {
      visitor.accept(delta(number));
    }
  }

  public List<Change> changes(SnapshotIndex index, SnapshotPart part) {
    return Chunk.decode(log.part(index, part));
  }
}
