package baton.engine.cluster.commit;

import baton.engine.cluster.format.Payload;
import baton.engine.replay.InputReader;
import java.util.List;

/**
 * Bounds the log's <em>tail</em>, the committed batches that no snapshot holds, by the smallest
 * heap in the cluster. The leader keeps the tail in memory, and so does any worker that starts or
 * takes over.
 */
public final class TailBudget {
  private static final int TAILS_IN_A_HEAP = 8;

  /** About what a batch takes in memory, beside any input that is inside its manifest. */
  private static final int BYTES_FOR_A_BATCH = 320;

  /** Input beside the manifests takes no memory, but the log must keep it and a replay read it. */
  private static final int APPENDED_BYTES_FOR_A_COUNTED_BYTE = 16;

  /** The winner of a claim reads this from one log node, while all sales wait. */
  private static final long MAX_INLINE_BYTES = 32 << 20;

  private long maxBytes = Long.MAX_VALUE;
  private long inlineBytes;
  private long bytes;

  /** Lowers the bound to what a worker with that heap can hold. */
  public void fitHeap(long heapBytes) {
    maxBytes = Math.min(maxBytes, heapBytes / TAILS_IN_A_HEAP);
  }

  /** Otherwise input is appended beside the manifests. */
  boolean hasRoomInManifests() {
    return !isHalfSpent() && inlineBytes < MAX_INLINE_BYTES;
  }

  /** A snapshot is then due. */
  public boolean isHalfSpent() {
    return bytes > maxBytes / 2;
  }

  /** No batch then gets positions. */
  public boolean isSpent() {
    return bytes > maxBytes;
  }

  /** Counts one batch. */
  void add(List<Payload> parts) {
    bytes += bytesOf(parts);
    inlineBytes += inlineBytesOf(parts);
  }

  void remove(List<Payload> parts) {
    bytes -= bytesOf(parts);
    inlineBytes -= inlineBytesOf(parts);
    if (bytes < 0) {
      throw new IllegalStateException("a snapshot holds a batch that was never in the tail");
    }
  }

  private static long inlineBytesOf(List<Payload> parts) {
    long sum = 0;
    for (Payload part : parts) {
      sum += part instanceof Payload.InlinePayload(byte[] input) ? input.length : 0;
    }
    return sum;
  }

  private static long bytesOf(List<Payload> parts) {
    long sum = BYTES_FOR_A_BATCH;
    for (Payload part : parts) {
      sum +=
          part instanceof Payload.InlinePayload(byte[] input)
              ? input.length
              : InputReader.bytesInTheLog(part) / APPENDED_BYTES_FOR_A_COUNTED_BYTE;
    }
    return sum;
  }
}
