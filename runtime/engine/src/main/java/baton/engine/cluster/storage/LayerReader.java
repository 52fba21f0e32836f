package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.Log;
import baton.engine.state.Change;
import baton.engine.state.DatedIds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;

/**
 * Merges some partitions of consecutive deltas into the chunks of a layer, a step at a time. It
 * reads only the log, so a layer does not depend on any disk.
 *
 * <p>It goes from the newest delta back, and leaves out each change to a key that it has met. When
 * it has no room for more keys, it ends its chunks and forgets them all. So a key may come again in
 * a later chunk, with an older value, and the chunks must be applied from the last to the first.
 */
public final class LayerReader {
  /** Bounds the time of a call to the log, for which even the smallest part takes a fetch. */
  private static final int READ_BYTES = 1 << 20;

  private static final int MIN_PART_BYTES = READ_BYTES / 32;

  /** The keys may take this many times a step's bytes. */
  private static final int KEY_STEPS = 2;

  /** Parts of deltas from that number on, which are read together. */
  private record Read(List<SnapshotPart> parts, long number) {}

  private final Log log;
  private final BitSet partitions;
  private final long afterNumber;
  private final long lastNumber;
  private final long stepBytes;
  private final PartitionPackers packers;
  private final MetKeys met;
  private final Deque<Read> reads = new ArrayDeque<>();
  private final List<Chunk> ended = new ArrayList<>();

  /** The deltas after it have their reads. */
  private Snapshot planned;

  private long reachedNumber;
  private long datedBytes;

  /** It merges the deltas after that number, up to that of the snapshot. */
  public LayerReader(
      Log log, BitSet partitions, long afterNumber, Snapshot last, long stepBytes, long hashSeed) {
    this.log = log;
    this.partitions = partitions;
    this.afterNumber = afterNumber;
    this.stepBytes = stepBytes;
    lastNumber = last.number();
    reachedNumber = lastNumber;
    planned = last;
    packers = new PartitionPackers(partitions, stepBytes);
    met = new MetKeys(hashSeed);
  }

  /** Blocks. If the log fails, the next call goes on from there. */
  public BaseReader.Step next() {
    for (long readBytes = 0; readBytes < stepBytes && hasMore(); ) {
      if (reads.isEmpty()) {
        planMore();
      } else {
        readBytes += merge(reads.element().parts());
        reachedNumber = reads.remove().number();
      }
    }
    ended.addAll(hasMore() ? packers.takeFull() : packers.takeAll());
    List<Chunk> chunks = List.copyOf(ended);
    ended.clear();
    return new BaseReader.Step(chunks, !hasMore());
  }

  /** About what share of the deltas it has merged. */
  public double progress() {
    return (double) (lastNumber - reachedNumber) / (lastNumber - afterNumber);
  }

  /** How much of its chunks is records of requests with dated IDs. */
  public long datedBytes() {
    return datedBytes;
  }

  private boolean hasMore() {
    return !reads.isEmpty() || planned.number() > afterNumber;
  }

  private void planMore() {
    record Numbered(SnapshotPart part, long number) {}
    List<Numbered> wanted = new ArrayList<>();
    for (SnapshotIndex delta : StateIndexes.recentDeltas(log, afterNumber, planned)) {
      delta.parts().reversed().stream()
          .filter(part -> part.partitions().intersects(partitions))
          .forEach(part -> wanted.add(new Numbered(part, delta.number())));
      planned = delta.previous();
    }
    for (List<Numbered> some :
        TransferSteps.of(
            wanted,
            each -> Math.max(MIN_PART_BYTES, each.part().plainBytes()),
            Math.min(READ_BYTES, stepBytes))) {
      reads.add(new Read(some.stream().map(Numbered::part).toList(), some.getLast().number()));
    }
  }

  /** Returns how many bytes it has read. */
  private long merge(List<SnapshotPart> parts) {
    for (byte[] chunk : Blobs.read(log, parts.stream().map(SnapshotPart::blobRef).toList())) {
      if (met.sizeBytes() > KEY_STEPS * stepBytes) {
        ended.addAll(packers.takeAll());
        met.clear();
      }
      Chunk.decode(chunk).forEach(this::add);
    }
    return parts.stream().mapToLong(SnapshotPart::plainBytes).sum();
  }

  private void add(Change change) {
    if (partitions.get(change.partition()) && met.add(change)) {
      packers.add(change);
      datedBytes += change.dateMillis() == DatedIds.UNDATED ? 0 : change.sizeBytes();
    }
  }
}
