package baton.engine.grid;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;

/**
 * What each worker says about a round. Every worker receives the same total.
 *
 * @param messageCount summed
 * @param alarmBits joined
 * @param foundTypeBits joined
 * @param peakWork the greatest
 * @param digest summed, wrapping around
 */
public record Tally(
    long messageCount, int alarmBits, long foundTypeBits, long peakWork, long digest) {
  public static final Tally ZERO = new Tally(0, 0, 0, 0, 0);

  Tally plus(Tally other) {
    return new Tally(
        messageCount + other.messageCount,
        alarmBits | other.alarmBits,
        foundTypeBits | other.foundTypeBits,
        Math.max(peakWork, other.peakWork),
        digest + other.digest);
  }

  void writeTo(ByteWriter out) {
    out.writeUnsigned(messageCount).writeByte(alarmBits).writeUnsigned(foundTypeBits);
    out.writeUnsigned(peakWork).writeUnsigned(digest);
  }

  static Tally readFrom(ByteReader in) {
    return new Tally(
        in.readUnsigned(), in.readByte(), in.readUnsigned(), in.readUnsigned(), in.readUnsigned());
  }
}
