package baton.simulator.cluster;

import static baton.simulator.cluster.LogOracle.require;

import baton.engine.batch.RequestRecord;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.state.Change;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Checks a base or a layer as it is committed. The audit of the disks would see a wrong one only if
 * some worker had happened to restore from it.
 */
final class BaseAudit {
  private BaseAudit() {}

  /**
   * The new base and the deltas after it must give the same state as the base before and its own.
   *
   * @param blobs reads the log, trimmed or not
   */
  static void check(Snapshot snapshot, Function<BlobRef, byte[]> blobs) {
    require(
        stateFrom(snapshot.base(), snapshot, blobs)
            .equals(stateFrom(snapshot.spare(), snapshot, blobs)),
        "a base differs from the deltas that it replaces");
  }

  /** Those of the base, its layers and the deltas after them, in the order in which they apply. */
  static List<BlobRef> indexesOf(
      Snapshot.Base base, Snapshot last, Function<BlobRef, byte[]> blobs) {
    List<BlobRef> indexes = new ArrayList<>();
    Function<BlobRef, SnapshotIndex> read = blobs.andThen(SnapshotIndex.CODEC::decode);
    for (Snapshot at = last; at.number() > base.lastNumber(); ) {
      indexes.add(at.recentIndexes().getFirst());
      at = read.apply(indexes.getLast()).previous();
    }
    for (Snapshot.Base left = base; left.layers().isPresent(); ) {
      indexes.add(left.lastIndex());
      left = read.apply(indexes.getLast()).beneath().orElseThrow();
    }
    if (base.number() > 0) {
      indexes.add(base.index());
    }
    return indexes.reversed();
  }

  /** The stored keys and values that a restore from that base would give. */
  static Map<ByteBuffer, ByteBuffer> stateFrom(
      Snapshot.Base base, Snapshot last, Function<BlobRef, byte[]> blobs) {
    Map<ByteBuffer, ByteBuffer> state = new HashMap<>();
    for (BlobRef index : indexesOf(base, last, blobs)) {
      for (SnapshotPart part : SnapshotIndex.CODEC.decode(blobs.apply(index)).parts()) {
        for (Change change : Chunk.decode(blobs.apply(part.blobRef()))) {
          if (change.isDeletion() || change.dateMillis() < last.horizonMillis()) {
            state.remove(ByteBuffer.wrap(change.key()));
          } else {
            state.put(
                ByteBuffer.wrap(change.key()),
                ByteBuffer.wrap(RequestRecord.withoutInternalCall(change).value()));
          }
        }
      }
    }
    return state;
  }
}
