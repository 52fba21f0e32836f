package baton.engine.cluster.format;

import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.LostRecords.Sample;
import baton.engine.cluster.port.Streams;
import baton.steps.bytes.Tag;
import java.util.List;
import java.util.stream.Stream;

/**
 * A pointer to some bytes in the log: their stream, the offset of each fragment, and their length
 * and checksum.
 *
 * @param file empty unless they lie in this file of the log's bucket instead, and have no offsets
 * @param start where they begin in that file
 */
@Tag(1)
public record BlobRef(
    @Tag(1) int stream,
    @Tag(2) List<Long> offsets,
    @Tag(3) int length,
    @Tag(4) int checksum,
    @Tag(value = 5, since = ClusterVersion.V0_4_0) String file,
    @Tag(value = 6, since = ClusterVersion.V0_4_0) long start)
    implements Payload {
  /** Stands for no bytes at all. */
  public static final BlobRef NONE = new BlobRef(0, List.of(), 0, 0);

  public BlobRef {
    if (stream < 0 || stream >= Streams.COUNT || length < 0 || start < 0) {
      throw new IllegalArgumentException("no such place in the log");
    }
  }

  public BlobRef(int stream, List<Long> offsets, int length, int checksum) {
    this(stream, offsets, length, checksum, "", 0);
  }

  public boolean isInBucket() {
    return !file.isEmpty();
  }

  /** Zero if it has no bytes in a stream. */
  public long endOffset() {
    return offsets.isEmpty() ? 0 : offsets.getLast() + 1;
  }

  /** It must have bytes. */
  public Sample toSample() {
    return new Sample(offsets.getLast(), checksum, offsets.subList(0, offsets.size() - 1));
  }

  /** Those of the payloads that have records of their own. */
  public static List<BlobRef> among(Stream<? extends Payload> payloads) {
    return payloads
        .flatMap(
            payload ->
                payload instanceof BlobRef blob && blob.endOffset() > 0
                    ? Stream.of(blob)
                    : Stream.empty())
        .toList();
  }
}
