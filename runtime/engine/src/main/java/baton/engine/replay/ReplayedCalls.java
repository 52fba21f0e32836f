package baton.engine.replay;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;

/**
 * Some calls of the batch that begins at that position, as one host has run them again.
 *
 * @param firstPosition that of the earliest of the calls
 */
record ReplayedCalls(long batchPosition, long firstPosition, BatchComparison comparison) {
  static ReplayedCalls readFrom(ByteReader in) {
    long batchPosition = in.readUnsigned();
    long digest = in.readLong();
    int callCount = in.readBelow(Integer.MAX_VALUE);
    return new ReplayedCalls(
        batchPosition,
        in.readUnsigned(),
        BatchComparison.reported(digest, callCount, in.readString()));
  }

  void writeTo(ByteWriter out) {
    out.writeUnsigned(batchPosition).writeLong(comparison.digest());
    out.writeUnsigned(comparison.callCount()).writeUnsigned(firstPosition);
    out.writeString(comparison.firstRequestId());
  }
}
