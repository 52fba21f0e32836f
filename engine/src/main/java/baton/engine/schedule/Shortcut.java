package baton.engine.schedule;

import baton.steps.EntityType;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;

/**
 * Ends a guess before its horizon. The last objects that a transaction comes to are often in its
 * hand already, so after one round's visits it sends scouts to those, and does not travel on.
 * Classes are given as bits, by number modulo 64.
 *
 * @param typeBits the classes that a full guess still found after that round
 * @param followedBits the classes that scouts go on to, if the objects they come to refer to them
 */
record Shortcut(int round, long typeBits, long followedBits) {
  static final Shortcut NONE = new Shortcut(-1, 0, 0);

  static Shortcut readFrom(ByteReader in) {
    Shortcut read = new Shortcut((int) in.readSigned(), in.readLong(), in.readLong());
    return read.equals(NONE) ? NONE : read;
  }

  void writeTo(ByteWriter out) {
    out.writeSigned(round).writeLong(typeBits).writeLong(followedBits);
  }

  boolean covers(EntityType type) {
    return (typeBits >>> type.number() & 1) != 0;
  }

  boolean follows(EntityType type) {
    return (followedBits >>> type.number() & 1) != 0;
  }

  /** A visit that only passes frames on cannot see into them, so the one before it scouts too. */
  int firstRound() {
    return followedBits == 0 ? round : round - 1;
  }

  /** One that leaves out a further round of visits, in which those classes were found. */
  Shortcut earlier(long foundTypeBits) {
    return new Shortcut(round - 1, typeBits | foundTypeBits, typeBits);
  }
}
