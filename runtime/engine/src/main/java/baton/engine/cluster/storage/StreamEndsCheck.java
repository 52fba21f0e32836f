package baton.engine.cluster.storage;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.StreamOffsets;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.LostRecords.Sample;
import baton.engine.cluster.port.Streams;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A new leader's check that each stream reaches as far as the control log refers to, and that no
 * other records have filled it up. Streams have their own replicas, so one can go back alone.
 * Workers could then serve on from their disks, but nothing that they acknowledged could ever be
 * restored. One job at a time.
 */
public final class StreamEndsCheck {
  private static final int MAX_FAILED_COMPARISONS = 5;

  private final Log log;
  private final Snapshot latest;
  private final StreamOffsets needed;
  private final long[] checked = new long[Streams.COUNT];
  private final Map<Integer, Sample> uncompared = new LinkedHashMap<>();
  private boolean knowsLastDelta;

  public StreamEndsCheck(Log log, ControlLogState logState) {
    this.log = log;
    latest = logState.snapshot().orElseThrow();
    knowsLastDelta = latest.recentIndexes().isEmpty();
    needed = new StreamOffsets(latest);
    needed.note(logState.code().orElseThrow().blobRef()); // A copy may stand in for the code.
    note(latest.base().index());
    latest.recentIndexes().forEach(this::note);
    Stream.concat(logState.batches().stream(), logState.unsettledBatches().stream())
        .flatMap(batch -> batch.parts().stream())
        .forEach(this::note);
    checked[Streams.CONTROL] = logState.nextOffset();
  }

  /**
   * Blocks. Throws {@link FatalException} if a stream has lost records. After {@link
   * LogUnavailable}, the next call goes on from there.
   */
  public void run() {
    requireEnds();
    compareLastRecords();
  }

  /**
   * Likewise, but it leaves out the remaining records once five reads have failed. Workers need
   * none of them to serve what their disks hold, and {@link LossWatch} goes on trying.
   */
  public void runBeforeServing() {
    requireEnds();
    for (int tries = 0; tries < MAX_FAILED_COMPARISONS && !uncompared.isEmpty(); tries++) {
      try {
        compareLastRecords();
      } catch (LogUnavailable _) {
        // The next try reads only what is left.
      }
    }
  }

  private void requireEnds() {
    requireNeededEnds();
    if (!knowsLastDelta) {
      // A snapshot's own offsets are from before its delta.
      SnapshotIndex.CODEC
          .decode(Blobs.read(log, latest.recentIndexes().getFirst()))
          .parts()
          .forEach(part -> note(part.blobRef()));
      knowsLastDelta = true;
      requireNeededEnds();
    }
  }

  /** A blob's checksum is that of a record only if it is one record. */
  private void note(Payload payload) {
    needed.note(payload);
    if (payload instanceof BlobRef blob && blob.offsets().size() == 1) {
      uncompared.merge(
          blob.stream(),
          new Sample(blob.offsets().getFirst(), blob.checksum()),
          (one, other) -> one.offset() > other.offset() ? one : other);
    }
  }

  /** A stream that cannot be read goes last, so that it does not hide a loss in another. */
  private void compareLastRecords() {
    for (int stream : List.copyOf(uncompared.keySet())) {
      Sample last = uncompared.remove(stream);
      try {
        log.requireUnchanged(stream, last);
      } catch (LogUnavailable failure) {
        uncompared.put(stream, last);
        throw failure;
      }
    }
  }

  private void requireNeededEnds() {
    uncompared.forEach(log::expect);
    List<Long> ends = needed.offsets();
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      if (ends.get(stream) > checked[stream]) {
        log.requireEnd(stream, ends.get(stream));
        checked[stream] = ends.get(stream);
      }
    }
  }
}
