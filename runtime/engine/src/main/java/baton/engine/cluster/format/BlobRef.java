package baton.engine.cluster.format;

import baton.engine.cluster.port.Streams;
import baton.steps.bytes.Tag;
import java.util.List;

/**
 * A pointer to some bytes in the log: their stream, the offset of each fragment, and their length
 * and checksum.
 */
@Tag(1)
public record BlobRef(
    @Tag(1) int stream, @Tag(2) List<Long> offsets, @Tag(3) int length, @Tag(4) int checksum)
    implements Payload {
  /** Stands for no bytes at all. */
  public static final BlobRef NONE = new BlobRef(0, List.of(), 0, 0);

  public BlobRef {
    if (stream < 0 || stream >= Streams.COUNT || length < 0) {
      throw new IllegalArgumentException("no such place in the log");
    }
  }
}
