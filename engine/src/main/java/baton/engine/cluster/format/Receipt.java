package baton.engine.cluster.format;

import baton.engine.cluster.port.Streams;
import java.util.List;

/** Where in the log some bytes are, one offset for each fragment, and what they must add up to. */
public record Receipt(int stream, List<Long> offsets, int length, int checksum) implements Filing {
  /** Stands for no bytes at all. */
  public static final Receipt NONE = new Receipt(0, List.of(), 0, 0);

  public Receipt {
    if (stream < 0 || stream >= Streams.COUNT || length < 0) {
      throw new IllegalArgumentException("no such place in the log");
    }
  }
}
