package baton.engine.cluster.storage;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.StreamOffsets;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import java.util.List;
import java.util.stream.Stream;

/**
 * A new leader's check that each stream reaches as far as the control log refers to. Streams have
 * their own replicas, so one can go back alone. Workers could then serve on from their disks, but
 * nothing that they acknowledged could ever be restored. One job at a time.
 */
public final class StreamEndsCheck {
  private final Log log;
  private final Snapshot latest;
  private final StreamOffsets needed;
  private final long[] checked = new long[Streams.COUNT];
  private boolean knowsLastDelta;

  public StreamEndsCheck(Log log, ControlLogState logState) {
    this.log = log;
    latest = logState.snapshot().orElseThrow();
    knowsLastDelta = latest.recentIndexes().isEmpty();
    needed = new StreamOffsets(latest);
    needed.note(logState.code().orElseThrow().blobRef());
    needed.note(latest.base().index());
    latest.recentIndexes().forEach(needed::note);
    Stream.concat(logState.batches().stream(), logState.unsettledBatches().stream())
        .flatMap(batch -> batch.parts().stream())
        .forEach(needed::note);
    checked[Streams.CONTROL] = logState.nextOffset();
  }

  /**
   * Blocks. Throws {@link FatalException} if a stream is too short. After {@link LogUnavailable},
   * the next call goes on from there.
   */
  public void run() {
    requireNeededEnds();
    if (!knowsLastDelta) {
      // A snapshot's own offsets are from before its delta.
      SnapshotIndex.CODEC
          .decode(Blobs.read(log, latest.recentIndexes().getFirst()))
          .parts()
          .forEach(part -> needed.note(part.blobRef()));
      knowsLastDelta = true;
      requireNeededEnds();
    }
  }

  private void requireNeededEnds() {
    List<Long> ends = needed.offsets();
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      if (ends.get(stream) > checked[stream]) {
        log.requireEnd(stream, ends.get(stream));
        checked[stream] = ends.get(stream);
      }
    }
  }
}
