package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.BucketFileLost;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads all that a snapshot consists of, and checks it against its checksums. A copy of the state
 * is given up only after this, since nothing else shows that the log and the bucket could replace
 * it. One job at a time.
 */
public final class ReadBack {
  private static final int STEP_BYTES = 4 << 20;

  private final Log log;

  /** The parts that have passed, of the last snapshot that was asked for. */
  private final Set<BlobRef> sound = new HashSet<>();

  public ReadBack(Log log) {
    this.log = log;
  }

  /**
   * Blocks. After {@link LogUnavailable} the next call goes on from there, even for a later
   * snapshot, so a large state passes although the log is trimmed meanwhile.
   */
  public void requireWhole(Snapshot snapshot) {
    // The newest come first, since deltas are kept for the shortest time.
    requireSound(
        StateIndexes.partsOf(log, snapshot).reversed().stream()
            .map(SnapshotPart::blobRef)
            .toList());
  }

  /** Likewise for those blobs. */
  void requireSound(List<BlobRef> blobs) {
    sound.retainAll(new HashSet<>(blobs));
    List<BlobRef> unread = blobs.stream().filter(blob -> !sound.contains(blob)).toList();
    for (List<BlobRef> step : TransferSteps.of(unread, BlobRef::length, STEP_BYTES)) {
      var _ = read(step);
      sound.addAll(step);
    }
  }

  /** Bytes may have been damaged only on their way, so a second read decides. */
  List<byte[]> read(List<BlobRef> blobs) {
    try {
      return Blobs.read(log, blobs);
    } catch (BucketFileLost _) {
      return Blobs.read(log, blobs);
    }
  }
}
