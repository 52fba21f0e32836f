package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Reads the indexes that make up a snapshot's state: a full copy, the layers on it, and the deltas
 * after those. Their parts apply in that order, and a later change to a key replaces an earlier
 * one. Everything here blocks.
 */
public final class StateIndexes {
  private StateIndexes() {}

  public static SnapshotIndex read(Log log, BlobRef index) {
    return SnapshotIndex.CODEC.decode(Blobs.read(log, index));
  }

  /** All that a snapshot consists of, oldest first. */
  public static List<SnapshotPart> partsOf(Log log, Snapshot snapshot) {
    List<SnapshotPart> parts = new ArrayList<>();
    ofBase(log, snapshot.base()).forEach(index -> parts.addAll(index.parts()));
    parts.addAll(deltaPartsAfter(log, snapshot.base().lastNumber(), snapshot));
    return parts;
  }

  /** The full copy, unless it is the empty one, and then the layers. */
  public static List<SnapshotIndex> ofBase(Log log, Snapshot.Base base) {
    List<SnapshotIndex> indexes = new ArrayList<>();
    if (base.number() > 0) {
      indexes.add(read(log, base.index()));
    }
    indexes.addAll(layersAfter(log, base.number(), base));
    return indexes;
  }

  /** The layers that have any delta after that number, oldest first. */
  public static List<SnapshotIndex> layersAfter(Log log, long number, Snapshot.Base base) {
    List<SnapshotIndex> layers = new ArrayList<>();
    forEachLayerBackTo(log, number, base, layers::add);
    return layers.reversed();
  }

  /** Visits the same, newest first. Together they may list hundreds of thousands of parts. */
  static void forEachLayerBackTo(
      Log log, long number, Snapshot.Base base, Consumer<SnapshotIndex> visitor) {
    for (Snapshot.Base left = base; left.layers().isPresent() && left.lastNumber() > number; ) {
      SnapshotIndex layer = read(log, left.lastIndex());
      visitor.accept(layer);
      left = layer.beneath().orElseThrow();
    }
  }

  /** Oldest first. */
  public static List<SnapshotPart> deltaPartsAfter(Log log, long number, Snapshot last) {
    List<SnapshotPart> parts = new ArrayList<>();
    forEachDeltaBackTo(log, number, last, delta -> parts.addAll(delta.parts().reversed()));
    return parts.reversed();
  }

  /** Visits the deltas after that number, newest first. */
  static void forEachDeltaBackTo(
      Log log, long number, Snapshot last, Consumer<SnapshotIndex> visitor) {
    for (Snapshot reached = last; reached.number() > number; ) {
      List<SnapshotIndex> some = recentDeltas(log, number, reached);
      some.forEach(visitor);
      reached = some.getLast().previous();
    }
  }

  /**
   * The snapshot's own delta and a few before it, but none up to that number. A quiet cluster has
   * thousands of small ones, so many are read at once.
   */
  static List<SnapshotIndex> recentDeltas(Log log, long number, Snapshot last) {
    List<BlobRef> wanted = last.recentIndexes().stream().limit(last.number() - number).toList();
    if (wanted.isEmpty()) {
      throw new LogUnavailable("the log lacks the deltas before snapshot " + last.number());
    }
    return Blobs.read(log, wanted).stream().map(SnapshotIndex.CODEC::decode).toList();
  }

  /** The {@link SnapshotStamp#indexChecksum} of a snapshot whose delta only a layer still has. */
  static Optional<Integer> indexChecksumOf(Log log, long number, Snapshot.Base base) {
    List<Integer> found = new ArrayList<>();
    forEachLayerBackTo(
        log,
        number,
        base,
        layer ->
            layer.deltaChecksums().stream()
                .skip(layer.number() - number)
                .limit(1)
                .forEach(found::add));
    return found.stream().findFirst();
  }
}
