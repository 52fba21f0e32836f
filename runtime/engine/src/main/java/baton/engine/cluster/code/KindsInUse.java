package baton.engine.cluster.code;

import baton.Abort;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.cluster.storage.StateIndexes;
import baton.engine.cluster.storage.TransferSteps;
import baton.engine.state.Change;
import baton.engine.state.StateKey;
import baton.steps.program.Program;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds which of some kinds any entity of one snapshot holds. Only an entity's last form counts,
 * and the forms come oldest first. So it follows some holders of each kind to the end, and reads
 * the snapshot again for the next ones only if all of those have let go.
 */
final class KindsInUse {
  private static final int HOLDERS_AT_ONCE = 200_000;

  private final Log log;
  private final List<SnapshotPart> parts;
  private final Program.KindReader reader;
  private final int holdersAtOnce;
  private final BitSet undecided;
  private final BitSet unused;

  /** Of the present pass: what it has yet to read, and how many forms have had each kind. */
  private final Deque<List<SnapshotPart>> steps = new ArrayDeque<>();

  private final Map<Integer, Long> formCounts = new HashMap<>();
  private final Map<String, BitSet> holders = new HashMap<>();

  /** How many forms of each kind the earlier passes have followed. */
  private long followedCount;

  KindsInUse(Log log, Snapshot snapshot, Program program, BitSet kinds) {
    this(
        log,
        StateIndexes.partsOf(log, snapshot),
        program.newLiveKindReader(),
        kinds,
        HOLDERS_AT_ONCE);
  }

  KindsInUse(
      Log log,
      List<SnapshotPart> parts,
      Program.KindReader reader,
      BitSet kinds,
      int holdersAtOnce) {
    this.log = log;
    this.parts = parts;
    this.reader = reader;
    this.holdersAtOnce = Math.ceilDiv(holdersAtOnce, Math.max(1, kinds.cardinality()));
    undecided = (BitSet) kinds.clone();
    unused = (BitSet) kinds.clone();
  }

  /** If the log fails, the next call goes on from there. It reports each step that it has taken. */
  BitSet findUnused(Runnable progressed) {
    while (!undecided.isEmpty()) {
      if (steps.isEmpty()) {
        steps.addAll(TransferSteps.of(parts, SnapshotPart::plainBytes, StateSearch.STEP_BYTES));
      }
      for (; !steps.isEmpty(); steps.remove()) {
        List<BlobRef> chunks = steps.element().stream().map(SnapshotPart::blobRef).toList();
        Blobs.read(log, chunks).forEach(chunk -> Chunk.decode(chunk).forEach(this::note));
        progressed.run();
      }
      endPass();
    }
    return unused;
  }

  private void note(Change change) {
    StateKey name = StateKey.decode(change.key());
    if (!name.isEntity()) {
      return;
    }
    String entity = name.typeName() + "/" + name.key();
    holders.remove(entity);
    for (int kind : change.isDeletion() ? new int[0] : undecidedIn(name, change.value())) {
      long number = formCounts.merge(kind, 1L, Long::sum) - followedCount;
      if (number > 0 && number <= holdersAtOnce) {
        holders.computeIfAbsent(entity, _ -> new BitSet()).set(kind);
      }
    }
  }

  /** A form that cannot be decoded may hold anything. */
  private int[] undecidedIn(StateKey name, byte[] state) {
    try {
      return reader.kindsIn(name.typeName(), name.key(), state).stream()
          .filter(undecided::get)
          .toArray();
    } catch (RuntimeException | Abort unreadable) {
      return undecided.stream().toArray();
    }
  }

  private void endPass() {
    followedCount += holdersAtOnce;
    holders.values().forEach(unused::andNot);
    undecided.and(unused);
    for (int kind : undecided.stream().toArray()) {
      undecided.set(kind, formCounts.getOrDefault(kind, 0L) > followedCount);
    }
    holders.clear();
    formCounts.clear();
  }
}
