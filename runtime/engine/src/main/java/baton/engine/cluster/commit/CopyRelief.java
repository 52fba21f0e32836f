package baton.engine.cluster.commit;

import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.RecordQueue;
import baton.engine.cluster.control.StreamOffsets;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.scheduling.SchedulerContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets the copies of spooled manifests keep up with a slow log node. The control stream takes one
 * record for each round trip to its slowest replica. So while copies queue, their input is appended
 * to other streams, and a copy that is still waiting then only refers to it. No reply waits for
 * that.
 */
final class CopyRelief {
  /** Beyond this, the other streams are no quicker. */
  private static final long MAX_APPENDING_BYTES = 32 << 20;

  private final SchedulerContext context;
  private final InputAppends appends;
  private final StreamOffsets streamOffsets;
  private long appendingBytes;

  /** One manifest whose input is being appended. */
  private final class Move {
    final Manifest manifest;
    final RecordQueue.Waiting copy;
    final List<Manifest.Listed> batches;
    final List<BlobRef> blobs = new ArrayList<>();
    long sinceMillis = Long.MAX_VALUE;
    int awaitedCount;

    Move(Manifest manifest, RecordQueue.Waiting copy) {
      this.manifest = manifest;
      this.copy = copy;
      batches = new ArrayList<>(manifest.batches());
    }

    void append(int index, byte[] input) {
      awaitedCount++;
      appendingBytes += input.length;
      context.telemetry().count("moved_input_bytes", input.length);
      appends.add(input, blob -> appended(index, blob));
    }

    private void appended(int index, BlobRef blob) {
      appendingBytes -= blob.length();
      streamOffsets.note(blob);
      blobs.add(blob);
      batches.set(index, batches.get(index).withParts(List.of(blob)));
      sinceMillis = Math.min(sinceMillis, context.clock().realMillis());
      if (--awaitedCount == 0) {
        copy.shrinkTo(manifest.withBatches(batches), blobs, sinceMillis);
      }
    }
  }

  CopyRelief(SchedulerContext context, InputAppends appends, StreamOffsets streamOffsets) {
    this.context = context;
    this.appends = appends;
    this.streamOffsets = streamOffsets;
  }

  /** Call it for each manifest as it is recorded. */
  void consider(Manifest manifest, RecordQueue.Waiting copy) {
    if (!copy.isSpooled()
        || copy.bytesAhead() <= 2L * context.settings().batches().maxManifestInputBytes()
        || appendingBytes > MAX_APPENDING_BYTES) {
      return;
    }
    Move move = new Move(manifest, copy);
    for (int index = 0; index < manifest.batches().size(); index++) {
      List<Payload> parts = manifest.batches().get(index).parts();
      if (parts.size() == 1 && parts.getFirst() instanceof Payload.InlinePayload(byte[] input)) {
        move.append(index, input);
      }
    }
  }
}
