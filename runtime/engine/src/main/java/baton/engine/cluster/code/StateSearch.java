package baton.engine.cluster.code;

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
import baton.review.upgrade.SearchPlan;
import baton.review.upgrade.StateTrial;
import baton.steps.program.Program;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Searches the snapshots in the log for an entity that stands in the way of a deploy, by its {@link
 * SearchPlan}. The review searches the whole state while the cluster serves. The old code runs on
 * meanwhile, so a {@link TrailingSearch} goes on from there to the switch.
 *
 * <p>Every pass uses the same check, since that remembers the values which it has met and compares
 * later ones with them. Only jobs may search, and one at a time.
 */
public final class StateSearch {
  /** Nobody is served during the switch, so that gives up sooner than read more. */
  private static final long MAX_BYTES_AT_SWITCH = 32 << 20;

  /** A search that has kept up with the cluster leaves no more than these, however large. */
  static final int DELTAS_ALWAYS_READ_AT_SWITCH = 4;

  static final int STEP_BYTES = 1 << 20;
  private static final int MAX_OBSTACLES = 10_000;

  private final Log log;

  private final Program.StateCheck check;

  /** The next program is the one that the review gave. */
  public StateSearch(Log log, Program next, Supplier<Program.StateCheck> keyCheck) {
    this.log = log;
    check = new StateTrial(next, keyCheck);
  }

  /** Over the whole state of that snapshot. */
  Pass through(Snapshot snapshot) {
    return new Pass(StateIndexes.partsOf(log, snapshot));
  }

  /** Over what was written between those two snapshots. */
  Pass between(long number, Snapshot last) {
    return new Pass(StateIndexes.deltaPartsAfter(log, number, last));
  }

  /** Whether what was written between those two snapshots holds none. */
  boolean findsNoneBetween(long number, Snapshot last) {
    return between(number, last).findsNone();
  }

  /** The same, but it is also false if that would hold up the switch for too long. */
  public boolean allowsSwitchAt(long searchedThrough, Snapshot last) {
    List<SnapshotPart> parts = StateIndexes.deltaPartsAfter(log, searchedThrough, last);
    boolean isShort =
        last.number() - searchedThrough <= DELTAS_ALWAYS_READ_AT_SWITCH
            || parts.stream().mapToLong(SnapshotPart::plainBytes).sum() <= MAX_BYTES_AT_SWITCH;
    return isShort && new Pass(parts).findsNone();
  }

  /** Only an entity's last form counts, unless there are too many to keep track of. */
  final class Pass {
    private final Map<String, String> obstacles = new LinkedHashMap<>();
    private final Deque<List<SnapshotPart>> steps;

    private Pass(List<SnapshotPart> parts) {
      steps = new ArrayDeque<>(TransferSteps.of(parts, SnapshotPart::plainBytes, STEP_BYTES));
    }

    /** False once it has ended. If the log fails, the next call takes the same step again. */
    boolean advance() {
      if (steps.isEmpty() || obstacles.size() >= MAX_OBSTACLES) {
        return false;
      }
      List<BlobRef> chunks = steps.element().stream().map(SnapshotPart::blobRef).toList();
      Blobs.read(log, chunks).forEach(chunk -> Chunk.decode(chunk).forEach(this::note));
      steps.remove();
      return true;
    }

    Optional<String> obstacle() {
      return obstacles.values().stream().findFirst();
    }

    private boolean findsNone() {
      while (advance()) {
        // Each step notes what it finds.
      }
      return obstacles.isEmpty();
    }

    private void note(Change change) {
      StateKey name = StateKey.decode(change.key());
      if (name.isEntity()) {
        String entity = name.typeName() + "/" + name.key();
        obstacles.remove(entity);
        if (!change.isDeletion()) {
          check
              .obstacleIn(name.typeName(), name.key(), change.value())
              .ifPresent(why -> obstacles.put(entity, why));
        }
      }
    }
  }
}
