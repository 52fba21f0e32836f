package baton.engine.cluster.snapshot;

import baton.engine.cluster.control.KindSet;
import baton.engine.cluster.scheduling.SettledCut;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.HeldDelta;
import baton.engine.state.Change;
import baton.engine.state.Overlay;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Unpacks a {@link SettledCut} for a member of the next generation. An owner still has its own
 * delta, and a standby has the copy of the partitions that it takes over.
 */
public final class CutReader {
  /** What a member's partitions have beyond their snapshot, and the kinds that this may hold. */
  public record Changes(Overlay overlay, KindSet storedKinds) {}

  private CutReader() {}

  /**
   * Blocks while it fills that new overlay. Empty if the changes take more than that many bytes,
   * since only a replay can stop for a snapshot on its way.
   */
  public static Optional<Changes> read(
      List<HeldDelta> deltas, BitSet owned, Overlay overlay, long maxBytes) {
    KindSet storedKinds = KindSet.EMPTY;
    for (HeldDelta delta : deltas) {
      storedKinds = storedKinds.union(delta.storedKinds());
      for (byte[] chunk : delta.chunks()) {
        for (Change change : Chunk.decode(chunk)) {
          if (owned.get(change.partition())) {
            overlay.apply(change);
          }
        }
        if (overlay.uncutBytes() > maxBytes) {
          return Optional.empty();
        }
      }
    }
    return Optional.of(new Changes(overlay, storedKinds));
  }
}
