package baton.engine.grid;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;

/**
 * A few numbers that each worker contributes to a round, and that are combined on the way (an
 * all-reduce). Every worker receives the same totals, so all can take the same decision with no
 * coordinator.
 *
 * @param count summed
 * @param subcount summed
 * @param flags joined
 * @param peak the greatest
 * @param digest summed, wrapping around
 */
public record RoundCounts(long count, long subcount, int flags, long peak, long digest) {
  public static final RoundCounts ZERO = new RoundCounts(0, 0, 0, 0, 0);

  public boolean has(int flag) {
    return (flags & flag) != 0;
  }

  RoundCounts plus(RoundCounts other) {
    return new RoundCounts(
        count + other.count,
        subcount + other.subcount,
        flags | other.flags,
        Math.max(peak, other.peak),
        digest + other.digest);
  }

  void writeTo(ByteWriter out) {
    out.writeUnsigned(count).writeUnsigned(subcount).writeByte(flags);
    out.writeUnsigned(peak).writeUnsigned(digest);
  }

  static RoundCounts readFrom(ByteReader in) {
    return new RoundCounts(
        in.readUnsigned(), in.readUnsigned(), in.readByte(), in.readUnsigned(), in.readUnsigned());
  }
}
