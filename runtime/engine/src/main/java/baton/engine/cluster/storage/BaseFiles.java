package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.BucketFileLost;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import java.util.List;
import java.util.Map;

/**
 * Writes one base or one layer to its {@link BasePlace}. Everything here blocks.
 *
 * @param prefix what the {@link BucketNames} of its files begin with, and empty in the log
 */
public record BaseFiles(Log log, BasePlace place, String prefix) {
  /** For the base that is begun at that snapshot, or for the layer that ends there. */
  public static BaseFiles of(Log log, BasePlace place, long baseNumber, Snapshot snapshot) {
    return new BaseFiles(
        log, place, place == BasePlace.BUCKET ? BucketNames.prefixOf(baseNumber, snapshot) : "");
  }

  /** The choice among streams matters only {@link BasePlace#AMONG_DELTAS}. */
  public List<SnapshotPart> writeParts(List<Chunk> chunks, int choice) {
    return switch (place) {
      case AMONG_DELTAS -> Chunk.appendAll(log, Streams.state(choice), chunks);
      case OWN_STREAM -> Chunk.appendAll(log, Streams.BASES, chunks);
      case BUCKET ->
          Chunk.partsOf(
              chunks, Blobs.writeFile(log, prefix, chunks.stream().map(Chunk::bytes).toList()));
    };
  }

  public BlobRef writeIndex(SnapshotIndex index) {
    byte[] bytes = SnapshotIndex.CODEC.encode(index);
    return switch (place) {
      case AMONG_DELTAS -> Blobs.write(log, Streams.CATALOG, bytes);
      case OWN_STREAM -> Blobs.write(log, Streams.BASES, bytes);
      case BUCKET ->
          Blobs.writeFile(
                  log, prefix + BucketOwnership.indexInfixOf(Blobs.bucketOf(log)), List.of(bytes))
              .getFirst();
    };
  }

  /**
   * Throws {@link BucketFileLost} unless this worker's bucket has those blobs. Each worker is told
   * of the bucket by itself, so one may have written to another.
   */
  public void requireInBucket(List<BlobRef> blobs) {
    if (place == BasePlace.BUCKET && !blobs.isEmpty()) {
      Map<String, Long> sizes = Blobs.bucketOf(log).sizes(prefix);
      blobs.forEach(blob -> requireAmong(sizes, blob));
    }
  }

  static void requireAmong(Map<String, Long> sizes, BlobRef blob) {
    if (sizes.getOrDefault(blob.file(), 0L) < blob.start() + blob.length()) {
      throw new BucketFileLost(
          "the bucket lacks %s. It has lost that file, or the workers differ in --bucket"
              .formatted(blob.file()));
    }
  }
}
