package baton.engine.cluster.format;

import baton.engine.cluster.port.Streams;
import java.util.List;

/**
 * A pointer to some bytes in the log: their stream, the offset of each fragment, and their length
 * and checksum.
 */
@Tag(0x0A18)
public record BlobRef(int stream, List<Long> offsets, int length, int checksum) implements Payload {
  /** Stands for no bytes at all. */
  public static final BlobRef NONE = new BlobRef(0, List.of(), 0, 0);

  public BlobRef {
    if (stream < 0 || stream >= Streams.COUNT || length < 0) {
      throw new IllegalArgumentException("no such place in the log");
    }
  }
}
