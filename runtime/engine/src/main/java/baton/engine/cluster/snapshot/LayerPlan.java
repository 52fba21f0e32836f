package baton.engine.cluster.snapshot;

import baton.engine.cluster.control.Layers;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Snapshot.Base;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.cluster.storage.StateIndexes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Which deltas the next layer merges.
 *
 * @param last the snapshot at which it ends
 * @param spanMillis the time in which those deltas were written
 * @param deltaChecksums see {@link SnapshotIndex}
 */
record LayerPlan(Base beneath, Snapshot last, long spanMillis, List<Integer> deltaChecksums) {
  /** A new generation begins a layer again, so a long backlog is merged in several. */
  private static final int MAX_DELTAS = 1024;

  /**
   * Blocks. It reads the index beneath, so no layer is written to a bucket that has lost it or
   * never had it.
   */
  static LayerPlan after(Log log, Snapshot latest) {
    Base beneath = latest.base();
    long afterNumber = beneath.lastNumber();
    long firstMillis =
        afterNumber == 0 ? 0 : StateIndexes.read(log, beneath.lastIndex()).previous().timeMillis();
    Snapshot last = latest;
    while (last.number() - afterNumber > MAX_DELTAS) {
      Snapshot earlier = strideBack(log, last);
      if (earlier.base().number() != beneath.number()) {
        break; // It counts its bytes from another base.
      }
      last = earlier;
    }
    return new LayerPlan(
        beneath, last, last.timeMillis() - firstMillis, checksums(log, afterNumber, last));
  }

  SnapshotIndex indexOf(List<SnapshotPart> parts) {
    return SnapshotIndex.ofLayer(beneath, last, parts, deltaChecksums);
  }

  /** The base with this layer on it. */
  Base finished(BlobRef index, long bytes, long datedBytes) {
    Optional<Layers> lower = beneath.layers();
    return beneath.with(
        new Layers(
            last.number(),
            index,
            lower.map(Layers::count).orElse(0) + 1,
            lower.map(Layers::bytes).orElse(0L) + bytes,
            lower.map(Layers::datedBytes).orElse(0L) + datedBytes,
            last.bytesSinceBase(),
            last.streamOffsets()));
  }

  private static List<Integer> checksums(Log log, long firstNumber, Snapshot last) {
    List<Integer> checksums = new ArrayList<>();
    for (Snapshot at = last; ; at = strideBack(log, at)) {
      long wantedCount = at.number() - firstNumber + 1;
      at.recentIndexes().stream().limit(wantedCount).map(BlobRef::checksum).forEach(checksums::add);
      if (at.recentIndexes().isEmpty()) {
        checksums.add(0); // The first snapshot of a cluster may have no delta.
      }
      if (checksums.size() > last.number() - firstNumber) {
        return List.copyOf(checksums);
      }
    }
  }

  private static Snapshot strideBack(Log log, Snapshot from) {
    return StateIndexes.read(log, from.recentIndexes().getLast()).previous();
  }
}
