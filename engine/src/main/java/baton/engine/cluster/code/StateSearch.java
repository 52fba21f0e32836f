package baton.engine.cluster.code;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.state.Change;
import baton.engine.state.StateKey;
import baton.steps.program.Program;
import baton.steps.upgrade.DroppedKinds;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Searches the snapshots in the log for an entity that still uses one of a deploy's {@link
 * DroppedKinds}. The review searches the whole state while the cluster serves. The old code runs on
 * meanwhile, so the switch searches what has been written since. Only jobs may search.
 */
public final class StateSearch {
  /** Nobody is served during the switch, so that gives up sooner than read more. */
  private static final long MAX_BYTES_AT_SWITCH = 32 << 20;

  private static final int MAX_OBSTACLES = 10_000;

  private final Log log;
  private final Program next;
  private final DroppedKinds dropped;

  /** The program is the one that the review gave. */
  public StateSearch(Log log, Program next) {
    this.log = log;
    this.next = next;
    dropped = DroppedKinds.fromBytes(next.resource(DroppedKinds.RESOURCE));
  }

  public boolean isNeeded() {
    return !dropped.names().isEmpty();
  }

  Optional<String> obstacleIn(Snapshot snapshot) {
    List<SnapshotPart> parts = new ArrayList<>();
    if (snapshot.base().number() > 0) {
      parts.addAll(indexAt(snapshot.base().index()).parts());
    }
    parts.addAll(deltasAfter(snapshot.base().number(), snapshot));
    return obstacleIn(parts);
  }

  /** Whether what was written between the review and that snapshot is shown to hold none. */
  public boolean allowsSwitchAt(Snapshot last) {
    List<SnapshotPart> parts = deltasAfter(dropped.searchedThrough(), last);
    return parts.stream().mapToLong(SnapshotPart::plainBytes).sum() <= MAX_BYTES_AT_SWITCH
        && obstacleIn(parts).isEmpty();
  }

  /** Oldest first. */
  private List<SnapshotPart> deltasAfter(long number, Snapshot last) {
    List<SnapshotPart> parts = new ArrayList<>();
    for (Snapshot snapshot = last; snapshot.number() > number; ) {
      SnapshotIndex index = indexAt(snapshot.recentIndexes().getFirst());
      parts.addAll(index.parts().reversed());
      snapshot = index.previous();
    }
    return parts.reversed();
  }

  private SnapshotIndex indexAt(BlobRef blobRef) {
    return SnapshotIndex.CODEC.decode(Blobs.read(log, blobRef));
  }

  /** Only an entity's last form counts, unless there are too many to keep track of. */
  private Optional<String> obstacleIn(List<SnapshotPart> parts) {
    Program.KindReader reader = next.newLiveKindReader();
    Map<String, String> obstacles = new LinkedHashMap<>();
    for (int i = 0; i < parts.size() && obstacles.size() < MAX_OBSTACLES; i++) {
      for (Change change : Chunk.decode(Blobs.read(log, parts.get(i).blobRef()))) {
        StateKey name = StateKey.decode(change.key());
        if (name.isEntity()) {
          String entity = name.typeName() + "/" + name.key();
          obstacles.remove(entity);
          if (!change.isDeletion()) {
            obstacleIn(reader, name, change.value()).ifPresent(why -> obstacles.put(entity, why));
          }
        }
      }
    }
    return obstacles.values().stream().findFirst();
  }

  private Optional<String> obstacleIn(Program.KindReader reader, StateKey name, byte[] state) {
    String entity = name.typeName() + "/" + name.key();
    try {
      return dropped.obstacleIn(entity, reader.kindsIn(name.typeName(), name.key(), state));
    } catch (RuntimeException unreadable) {
      return Optional.of(
          "The new code cannot read %s, which may hold one of %s. Keep those as they were."
              .formatted(entity, dropped.names().values()));
    }
  }
}
