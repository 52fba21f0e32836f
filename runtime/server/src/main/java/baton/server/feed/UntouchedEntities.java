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
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Finds the entities of a snapshot that no delta from a given one on has changed, each once.
 *
 * <p>It takes as many partitions at a time as it can hold the deltas' keys of. For those it notes
 * which delta has the last word on each key, and then reads the values. So it holds no values, and
 * none of the base's keys.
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

  private final RetainedSnapshots snapshots;
  private final Snapshot snapshot;
  private final long firstTouching;
  private final long mostHeldBytes;
  private final PartReader parts;

  /** For each partition of this pass, the number of the last delta that has each key. */
  private final TreeMap<Integer, Map<StateKey, Long>> lastDeltas = new TreeMap<>();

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
    for (BitSet left = (BitSet) partitions.clone(); !left.isEmpty(); ) {
      BitSet pass = (BitSet) left.clone();
      noteLastDeltas(pass);
      visitValues(pass, visitor);
      left.andNot(pass);
    }
  }

  /** Takes the partitions for which it has no room out of the pass. The first always stays. */
  private void noteLastDeltas(BitSet pass) throws IOException {
    lastDeltas.clear();
    heldBytes = 0;
    long first = Math.min(firstTouching, snapshot.base().number() + 1);
    for (long number = first; number <= snapshot.number(); number++) {
      SnapshotIndex delta = snapshots.delta(number);
      read(delta, pass, change -> note(change, delta.number(), pass));
    }
  }

  private void note(Change change, long number, BitSet pass) {
    StateKey key = StateKey.decode(change.key());
    if (lastDeltas.computeIfAbsent(change.partition(), _ -> new HashMap<>()).put(key, number)
        == null) {
      heldBytes += sizeOf(key);
    }
    while (heldBytes > mostHeldBytes && lastDeltas.size() > 1) {
      Map.Entry<Integer, Map<StateKey, Long>> last = lastDeltas.pollLastEntry();
      pass.clear(last.getKey(), pass.length());
      heldBytes -= last.getValue().keySet().stream().mapToLong(UntouchedEntities::sizeOf).sum();
    }
  }

  private void visitValues(BitSet pass, Visitor visitor) throws IOException {
    long base = snapshot.base().number();
    for (long number = base; number < Math.max(firstTouching, base + 1); number++) {
      if (number > 0) {
        SnapshotIndex index = number == base ? snapshots.baseOf(snapshot) : snapshots.delta(number);
        Long wanted = number == base ? null : number;
        read(
            index,
            pass,
            change -> {
              if (!change.isDeletion() && Objects.equals(lastDeltaOf(change), wanted)) {
                visitor.visit(change);
              }
            });
      }
    }
  }

  /** Null if only the base has it. */
  private Long lastDeltaOf(Change change) {
    return lastDeltas.getOrDefault(change.partition(), Map.of()).get(StateKey.decode(change.key()));
  }

  private void read(SnapshotIndex index, BitSet pass, Visitor visitor) throws IOException {
    parts.advanced();
    for (SnapshotPart part : index.parts()) {
      if (part.partitions().intersects(pass)) {
        parts.read(
            index,
            part,
            change -> {
              if (pass.get(change.partition())
                  && !change.isRequest()
                  && FeedLines.isShown(StateKey.decode(change.key()))) {
                visitor.visit(change);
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
