package baton.engine.replay;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;

/**
 * Some calls of the batch that begins at that position, as one host has run them again.
 *
 * @param firstRequestId and {@code firstPosition} are those of the earliest of the calls
 */
public record ReplayedCalls(
    long batchPosition, long digest, int callCount, long firstPosition, String firstRequestId) {
  static ReplayedCalls readFrom(ByteReader in) {
    return new ReplayedCalls(
        in.readUnsigned(),
        in.readLong(),
        in.readBelow(Integer.MAX_VALUE),
        in.readUnsigned(),
        in.readString());
  }

  void writeTo(ByteWriter out) {
    out.writeUnsigned(batchPosition).writeLong(digest).writeUnsigned(callCount);
    out.writeUnsigned(firstPosition).writeString(firstRequestId);
  }

  ReplayedCalls plusDigest(long more) {
    return new ReplayedCalls(
        batchPosition, digest + more, callCount, firstPosition, firstRequestId);
  }

  public ReplayedCalls plus(ReplayedCalls other) {
    ReplayedCalls earlier = firstPosition < other.firstPosition ? this : other;
    return new ReplayedCalls(
        batchPosition,
        digest + other.digest,
        callCount + other.callCount,
        earlier.firstPosition,
        earlier.firstRequestId);
  }
}
