package baton.engine.cluster.control;

import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.port.Streams;
import java.util.ArrayList;
import java.util.List;

/**
 * The leader's lower bound on the end of each stream of the log. Whatever is appended from now on
 * lies beyond it. Each snapshot records these offsets, which later tell how far the log may be
 * trimmed.
 */
public final class StreamOffsets {
  private final List<Long> offsets;

  public StreamOffsets(Snapshot snapshot) {
    offsets = new ArrayList<>(snapshot.streamOffsets());
  }

  public void note(Payload payload) {
    if (payload instanceof BlobRef blobRef) {
      for (long offset : blobRef.offsets()) {
        noteEnd(blobRef.stream(), offset + 1);
      }
    }
  }

  /** The stream already has every record before that offset. */
  public void noteEnd(int stream, long offset) {
    offsets.set(stream, Math.max(offsets.get(stream), offset));
  }

  public List<Long> offsets() {
    return List.copyOf(offsets);
  }

  /**
   * The offsets for a snapshot that is being cut. That of the control stream is a committed record,
   * so that a reader can start there.
   */
  public List<Long> take(ControlLogWriter controlLog) {
    offsets.set(Streams.CONTROL, controlLog.lastCommitted());
    return List.copyOf(offsets);
  }
}
