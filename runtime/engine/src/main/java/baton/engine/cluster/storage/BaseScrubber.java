package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.BucketFileLost;
import baton.engine.cluster.port.Log;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the files of a base and its layers that a bucket has lost, while the workers still have the
 * state. Every method blocks, and throws {@link BucketFileLost} for such a file. One job at a time.
 */
public final class BaseScrubber {
  private static final int STEP_BYTES = 4 << 20;

  /** At one pass a minute, that reads 90 GB a day. */
  private static final int STEPS_IN_A_PASS = 16;

  private record Contents(List<BlobRef> blobs, Optional<Snapshot.Base> beneath) {}

  private final Log log;
  private final ReadBack readBack;

  /** By their indexes, so that a pass reads only those of new layers. */
  private Map<BlobRef, Contents> known = Map.of();

  private long nextStep = -1;

  public BaseScrubber(Log log) {
    this.log = log;
    readBack = new ReadBack(log);
  }

  /** Looks for all the files, and reads the next few. */
  public void pass(Snapshot latest) {
    BucketOwnership.requireNamedBy(latest.base(), log);
    List<List<BlobRef>> steps = TransferSteps.of(listed(latest), BlobRef::length, STEP_BYTES);
    // Each leader begins somewhere else, so that short generations reach every file too.
    nextStep = nextStep < 0 ? latest.number() * STEPS_IN_A_PASS : nextStep;
    for (int i = 0; i < Math.min(STEPS_IN_A_PASS, steps.size()); i++) {
      var _ = readBack.read(steps.get(Math.floorMod(nextStep++, steps.size())));
    }
  }

  /** Reads all the files. After a failure, the next call goes on from there. */
  void requireSound(Snapshot latest) {
    readBack.requireSound(listed(latest));
  }

  /** All the blobs of that snapshot's base that lie in the bucket. */
  private List<BlobRef> listed(Snapshot latest) {
    Map<String, Long> sizes = Blobs.bucketOf(log).sizes(BucketNames.prefixOf(latest.clusterId()));
    Map<BlobRef, Contents> found = new HashMap<>();
    List<BlobRef> blobs = new ArrayList<>();
    Optional<Snapshot.Base> left = Optional.of(latest.base());
    while (left.isPresent() && left.get().lastIndex().isInBucket()) {
      BlobRef index = left.get().lastIndex();
      BaseFiles.requireAmong(sizes, index);
      Contents contents = known.containsKey(index) ? known.get(index) : contentsOf(index);
      contents.blobs().forEach(blob -> BaseFiles.requireAmong(sizes, blob));
      found.put(index, contents);
      blobs.addAll(contents.blobs().reversed());
      blobs.add(index);
      left = contents.beneath();
    }
    known = found;
    return blobs.reversed();
  }

  private Contents contentsOf(BlobRef blob) {
    SnapshotIndex index = SnapshotIndex.CODEC.decode(readBack.read(List.of(blob)).getFirst());
    return new Contents(
        index.parts().stream().map(SnapshotPart::blobRef).toList(), index.beneath());
  }
}
