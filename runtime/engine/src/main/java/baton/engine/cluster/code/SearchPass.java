package baton.engine.cluster.code;

import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.cluster.storage.TransferSteps;
import baton.engine.state.Change;
import baton.engine.state.StateKey;
import baton.steps.program.Program;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * One pass of a {@link StateSearch} over some parts. Only an entity's last form counts, so it reads
 * from the latest part on, and passes over the entities that it has met.
 *
 * <p>Once it has no room for more names, a form may have been overwritten without its knowing. An
 * obstacle is then only suspected, until a second reading of the later parts has not met the name.
 */
final class SearchPass {
  private static final int MAX_NAME_BYTES = 32 << 20;
  private static final int MAX_SUSPECTS = 50_000;
  private static final int BYTES_AROUND_A_NAME = 80;

  /** {@code place} counts the forms that come before it in the reading. */
  private record Suspect(long place, String obstacle) {}

  /** How far one reading has come. */
  private static final class Cursor {
    int step;
    long place;
  }

  private final Log log;
  private final Program.StateCheck check;
  private final List<List<SnapshotPart>> steps;
  private final int maxSuspects;
  private final Set<String> metNames = new HashSet<>();
  private final Map<String, Suspect> suspects = new LinkedHashMap<>();
  private final Cursor search = new Cursor();
  private long roomBytes;

  /** Null unless the suspects are being confirmed. */
  private Cursor confirmation;

  /** Null until one is certain. */
  private String obstacle;

  /** The parts come oldest first. */
  SearchPass(Log log, Program.StateCheck check, List<SnapshotPart> parts) {
    this(log, check, parts, MAX_NAME_BYTES, MAX_SUSPECTS);
  }

  SearchPass(
      Log log, Program.StateCheck check, List<SnapshotPart> parts, int roomBytes, int maxSuspects) {
    this.log = log;
    this.check = check;
    this.roomBytes = roomBytes;
    this.maxSuspects = maxSuspects;
    steps = TransferSteps.of(parts.reversed(), SnapshotPart::plainBytes, StateSearch.STEP_BYTES);
  }

  /** False once it has ended. If the log fails, the next call takes the same step again. */
  boolean advance() {
    boolean isAtTheEnd = search.step == steps.size();
    if (obstacle != null || (isAtTheEnd && suspects.isEmpty())) {
      return false;
    } else if (confirmation != null || isAtTheEnd || suspects.size() >= maxSuspects) {
      confirmSome();
    } else {
      read(search, this::judge);
    }
    return true;
  }

  Optional<String> obstacle() {
    return Optional.ofNullable(obstacle);
  }

  boolean findsNone() {
    while (advance()) {
      // Each step notes what it finds.
    }
    return obstacle == null;
  }

  private interface Visitor {
    void visit(StateKey name, Change change, long place);
  }

  private void read(Cursor cursor, Visitor visitor) {
    List<BlobRef> chunks = steps.get(cursor.step).stream().map(SnapshotPart::blobRef).toList();
    for (byte[] chunk : Blobs.read(log, chunks)) {
      for (Change change : Chunk.decode(chunk).reversed()) {
        StateKey name = StateKey.decode(change.key());
        if (name.isEntity()) {
          visitor.visit(name, change, cursor.place++);
        }
      }
    }
    cursor.step++;
  }

  private void judge(StateKey name, Change change, long place) {
    String entity = textOf(name);
    if (obstacle != null || metNames.contains(entity) || suspects.containsKey(entity)) {
      return;
    }
    boolean isSurelyLast = roomBytes > 0;
    if (isSurelyLast) {
      metNames.add(entity);
      roomBytes -= entity.length() + BYTES_AROUND_A_NAME;
    }
    if (!change.isDeletion()
        && check.obstacleIn(name.typeName(), name.key(), change.value()).orElse(null)
            instanceof String found) {
      if (isSurelyLast) {
        obstacle = found;
      } else {
        suspects.put(entity, new Suspect(place, found));
      }
    }
  }

  private void confirmSome() {
    confirmation = confirmation == null ? new Cursor() : confirmation;
    read(
        confirmation,
        (name, _, place) ->
            suspects.computeIfPresent(
                textOf(name), (_, suspect) -> place < suspect.place ? null : suspect));
    if (suspects.isEmpty() || confirmation.step == search.step) {
      obstacle = suspects.values().stream().map(Suspect::obstacle).findFirst().orElse(null);
      confirmation = null;
    }
  }

  private static String textOf(StateKey name) {
    return name.typeName() + "/" + name.key();
  }
}
