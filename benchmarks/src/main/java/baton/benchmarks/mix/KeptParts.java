package baton.benchmarks.mix;

import baton.benchmarks.drive.BatchClient.Part;
import java.nio.ByteBuffer;

/**
 * Keeps the responses of a stage outside the heap, or the pauses that copy them would pass for the
 * cluster's latency. Any thread may use it.
 */
final class KeptParts {
  private static final int BLOCK_BYTES = 4 << 20;

  record Kept(int status, boolean hasLines, ByteBuffer bytes, long receivedNanos) {
    Part part() {
      byte[] copy = new byte[bytes.capacity()];
      bytes.get(0, copy);
      return new Part(status, hasLines, copy, receivedNanos);
    }
  }

  private ByteBuffer block = ByteBuffer.allocate(0);

  Kept keep(Part part) {
    ByteBuffer bytes = allocate(part.bytes().length).put(0, part.bytes());
    return new Kept(part.status(), part.hasLines(), bytes, part.receivedNanos());
  }

  private synchronized ByteBuffer allocate(int length) {
    if (block.remaining() < length) {
      block = ByteBuffer.allocateDirect(Math.max(BLOCK_BYTES, length));
    }
    ByteBuffer slice = block.slice(block.position(), length);
    block.position(block.position() + length);
    return slice;
  }
}
