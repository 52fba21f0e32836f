package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.Bucket;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * Writes one base or one layer to its {@link BasePlace}, and deletes old ones from the bucket.
 * Everything here blocks.
 *
 * <p>A file's name is {@code CLUSTER-BASE-NUMBER-RANDOM}. A restored cluster has a new ID, so it
 * never touches the files of the one that it came from.
 *
 * @param baseNumber that of the base itself, or of the one beneath the layer
 * @param number that of the base or the layer
 */
public record BaseFiles(Log log, BasePlace place, long clusterId, long baseNumber, long number) {
  private static final int CLUSTER_HASH_BYTES = 16;

  /** The choice among streams matters only {@link BasePlace#AMONG_DELTAS}. */
  public List<SnapshotPart> writeParts(List<Chunk> chunks, int choice) {
    return switch (place) {
      case AMONG_DELTAS -> Chunk.appendAll(log, Streams.state(choice), chunks);
      case OWN_STREAM -> Chunk.appendAll(log, Streams.BASES, chunks);
      case BUCKET ->
          Chunk.partsOf(
              chunks, Blobs.writeFile(log, prefix(), chunks.stream().map(Chunk::bytes).toList()));
    };
  }

  public BlobRef writeIndex(SnapshotIndex index) {
    byte[] bytes = SnapshotIndex.CODEC.encode(index);
    return switch (place) {
      case AMONG_DELTAS -> Blobs.write(log, Streams.CATALOG, bytes);
      case OWN_STREAM -> Blobs.write(log, Streams.BASES, bytes);
      case BUCKET -> Blobs.writeFile(log, prefix(), List.of(bytes)).getFirst();
    };
  }

  /**
   * Fails unless this worker's bucket has those parts. Each worker is told of the bucket by itself,
   * so one may have written to another.
   */
  public void requireInBucket(List<SnapshotPart> parts) {
    if (place == BasePlace.BUCKET) {
      Map<String, Long> sizes = Blobs.bucketOf(log).sizes(prefix());
      for (SnapshotPart part : parts) {
        BlobRef blob = part.blobRef();
        if (sizes.getOrDefault(blob.file(), 0L) < blob.start() + blob.length()) {
          throw new LogUnavailable(
              "the leader's bucket lacks %s, which a worker has written; give all the same --bucket"
                  .formatted(blob.file()));
        }
      }
    }
  }

  /**
   * Deletes the files of every base before the oldest that this snapshot keeps, and returns how
   * many there were. The snapshot must be committed. No later one keeps an earlier base, so even a
   * deposed leader may call this.
   */
  public static int deleteUnneeded(Bucket bucket, Snapshot committed) {
    String ours = prefixOf(committed.clusterId());
    String oldestKept = ours + digitsOf(committed.oldestBaseNumber());
    List<String> old =
        bucket.sizes(ours).keySet().stream()
            .filter(name -> name.compareTo(oldestKept) < 0)
            .sorted()
            .toList();
    old.forEach(bucket::delete);
    return old.size();
  }

  /** What the names of that cluster's files begin with. The ID itself is a secret. */
  public static String prefixOf(long clusterId) {
    try {
      byte[] hash =
          MessageDigest.getInstance("SHA-256")
              .digest(ByteBuffer.allocate(Long.BYTES).putLong(clusterId).array());
      return HexFormat.of().formatHex(hash, 0, CLUSTER_HASH_BYTES) + "-";
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  private String prefix() {
    return prefixOf(clusterId) + digitsOf(baseNumber) + "-" + digitsOf(number) + "-";
  }

  /** All have one length, so names sort by their numbers. */
  private static String digitsOf(long number) {
    return HexFormat.of().toHexDigits(number);
  }
}
