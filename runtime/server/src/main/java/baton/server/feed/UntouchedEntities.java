package baton.server.feed;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.state.Change;
import baton.engine.state.StateKey;
import baton.server.archive.RetainedSnapshots;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Finds the entities of a snapshot that no delta from a given one on has changed, each once.
 *
 * <p>It takes as many partitions at a time as it can hold the keys of the layers and deltas of. For
 * those it notes which part has the last word on each key, and then reads the values. So it holds
 * no values, and none of the full copy's keys.
 */
final class UntouchedEntities {
  private static final int OVERHEAD_BYTES_PER_KEY = 160;

  /** Takes the work of reading one part, so that a caller can give it a turn. */
  interface PartReader {
    void read(SnapshotIndex index, SnapshotPart part, Visitor visitor) throws IOException;

    /** Follows each index and each part that was read, since any read of the log may be slow. */
    default void advanced() throws IOException {}
  }

  interface Visitor {
    void visit(Change change) throws IOException;
  }

  /** A part, by the number of its layer or delta and its place there. */
  private record Source(long number, int place, boolean isInLayer) {}

  private interface SourceVisitor {
    void visit(Change change, Source source) throws IOException;
  }

  private final RetainedSnapshots snapshots;
  private final Snapshot snapshot;
  private final long firstTouching;
  private final long mostHeldBytes;
  private final PartReader parts;

  /** For each partition of this pass, the last part that has each key. */
  private final TreeMap<Integer, Map<StateKey, Source>> lastSources = new TreeMap<>();

  private long heldBytes;

  /**
   * @param snapshot the log must still keep its base
   * @param firstTouching the number of the first delta whose entities are left out
   */
  UntouchedEntities(
      RetainedSnapshots snapshots,
      Snapshot snapshot,
      long firstTouching,
      long mostHeldBytes,
      PartReader parts) {
    this.snapshots = snapshots;
    this.snapshot = snapshot;
    this.firstTouching = firstTouching;
    this.mostHeldBytes = mostHeldBytes;
    this.parts = parts;
  }

  void forEach(BitSet partitions, Visitor visitor) throws IOException {
    List<SnapshotIndex> base = snapshots.baseOf(snapshot);
    for (BitSet left = (BitSet) partitions.clone(); !left.isEmpty(); ) {
      BitSet pass = (BitSet) left.clone();
      noteLastSources(base, pass);
      visitValues(base, pass, visitor);
      left.andNot(pass);
    }
  }

  /** Takes the partitions for which it has no room out of the pass. The first always stays. */
  private void noteLastSources(List<SnapshotIndex> base, BitSet pass) throws IOException {
    lastSources.clear();
    heldBytes = 0;
    SourceVisitor note = (change, source) -> note(change, source, pass);
    for (SnapshotIndex index : base) {
      if (index.beneath().isPresent()) {
        read(index, pass, note);
      }
    }
    long first = Math.min(firstTouching, snapshot.base().lastNumber() + 1);
    for (long number = first; number <= snapshot.number(); number++) {
      read(snapshots.delta(number), pass, note);
    }
  }

  private void note(Change change, Source source, BitSet pass) {
    StateKey key = StateKey.decode(change.key());
    if (lastSources.computeIfAbsent(change.partition(), _ -> new HashMap<>()).put(key, source)
        == null) {
      heldBytes += sizeOf(key);
    }
    while (heldBytes > mostHeldBytes && lastSources.size() > 1) {
      Map.Entry<Integer, Map<StateKey, Source>> last = lastSources.pollLastEntry();
      pass.clear(last.getKey(), pass.length());
      heldBytes -= last.getValue().keySet().stream().mapToLong(UntouchedEntities::sizeOf).sum();
    }
  }

  private void visitValues(List<SnapshotIndex> base, BitSet pass, Visitor visitor)
      throws IOException {
    for (SnapshotIndex index : base) {
      visitLastWords(index, index.beneath().isEmpty(), pass, visitor);
    }
    for (long number = snapshot.base().lastNumber() + 1; number < firstTouching; number++) {
      visitLastWords(snapshots.delta(number), false, pass, visitor);
    }
  }

  private void visitLastWords(SnapshotIndex index, boolean isFullCopy, BitSet pass, Visitor visitor)
      throws IOException {
    read(
        index,
        pass,
        (change, source) -> {
          if (!change.isDeletion()
              && Objects.equals(lastSourceOf(change), isFullCopy ? null : source)) {
            visitor.visit(change);
          }
        });
  }

  /** Null if only the full copy has it. */
  private Source lastSourceOf(Change change) {
    return lastSources
        .getOrDefault(change.partition(), Map.of())
        .get(StateKey.decode(change.key()));
  }

  private void read(SnapshotIndex index, BitSet pass, SourceVisitor visitor) throws IOException {
    parts.advanced();
    for (int place = 0; place < index.parts().size(); place++) {
      SnapshotPart part = index.parts().get(place);
      if (part.partitions().intersects(pass)) {
        Source source = new Source(index.number(), place, index.beneath().isPresent());
        parts.read(
            index,
            part,
            change -> {
              if (pass.get(change.partition())
                  && !change.isRequest()
                  && FeedLines.isShown(StateKey.decode(change.key()))) {
                visitor.visit(change, source);
              }
            });
        parts.advanced();
      }
    }
  }

  private static long sizeOf(StateKey key) {
    return OVERHEAD_BYTES_PER_KEY + 2L * key.key().length();
  }
}
