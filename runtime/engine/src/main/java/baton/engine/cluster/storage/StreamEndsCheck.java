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
import baton.engine.cluster.port.Streams;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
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
  private final IntPredicate covers;
  private final Snapshot latest;
  private final StreamOffsets needed;
  private final long[] checked = new long[Streams.COUNT];
  private final Map<Integer, BlobRef> lastByStream = new TreeMap<>();
  private final Deque<BlobRef> uncompared = new ArrayDeque<>();
  private final List<BlobRef> recorded;
  private boolean knowsLastDelta;

  public StreamEndsCheck(Log log, ControlLogState logState) {
    this(log, logState, _ -> true);
  }

  /** Of only some streams. */
  StreamEndsCheck(Log log, ControlLogState logState, IntPredicate covers) {
    this.covers = covers;
    this.log = log;
    latest = logState.snapshot().orElseThrow();
    needed = new StreamOffsets(latest);
    note(logState.code().orElseThrow().blobRef());
    note(latest.base().lastIndex());
    latest.recentIndexes().forEach(this::note);
    Stream.concat(logState.batches().stream(), logState.unsettledBatches().stream())
        .flatMap(batch -> batch.parts().stream())
        .forEach(this::note);
    recorded = logState.lastBlobs().blobs();
    recorded.forEach(this::note);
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
      for (BlobRef index : latest.recentIndexes().stream().limit(1).toList()) {
        SnapshotIndex.CODEC.decode(read(index)).parts().forEach(part -> note(part.blobRef()));
      }
      knowsLastDelta = true;
      uncompared.addAll(lastBlobs());
      requireNeededEnds();
    }
  }

  private byte[] read(BlobRef blob) {
    try {
      return Blobs.read(log, blob);
    } catch (LogUnavailable failure) {
      log.requireUnchanged(blob.stream(), blob.toSample());
      throw failure;
    }
  }

  /**
   * Once it has run, these stand for all that the control stream needs. A later batch's input does
   * not stand for a recorded blob, since it may have been written after that was lost.
   */
  List<BlobRef> lastBlobs() {
    return Stream.concat(recorded.stream(), lastByStream.values().stream())
        .filter(blob -> covers.test(blob.stream()))
        .distinct()
        .toList();
  }

  private void note(Payload payload) {
    needed.note(payload);
    if (payload instanceof BlobRef blob) {
      BlobRef last = lastByStream.getOrDefault(blob.stream(), BlobRef.NONE);
      if (blob.endOffset() > last.endOffset()) {
        lastByStream.put(blob.stream(), blob);
      }
    }
  }

  /** A stream that cannot be read goes last, so that it does not hide a loss in another. */
  private void compareLastRecords() {
    while (!uncompared.isEmpty()) {
      BlobRef next = uncompared.remove();
      try {
        log.requireUnchanged(next.stream(), next.toSample());
      } catch (LogUnavailable failure) {
        uncompared.add(next);
        throw failure;
      }
    }
  }

  private void requireNeededEnds() {
    lastByStream.forEach((stream, blob) -> log.expect(stream, blob.toSample()));
    List<Long> ends = needed.offsets();
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      if (covers.test(stream) && ends.get(stream) > checked[stream]) {
        log.requireEnd(stream, ends.get(stream));
        checked[stream] = ends.get(stream);
      }
    }
  }
}
