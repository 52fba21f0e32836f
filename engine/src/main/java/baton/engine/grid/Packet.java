package baton.engine.grid;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * One worker's traffic to one neighbour in one round.
 *
 * @param earlyCount how many packets went ahead of this one on the same leg, or {@link #EARLY}
 */
record Packet(long round, int leg, int earlyCount, Tally tally, List<Parcel> parcels) {
  /** Whole messages for one worker or for {@link #EVERYONE}, left where they lie in an array. */
  record Parcel(int addressee, byte[] array, int offset, int length) {
    static Parcel of(int addressee, ByteWriter messages) {
      return new Parcel(addressee, messages.array(), 0, messages.size());
    }

    boolean isForOneWorker() {
      return addressee >= 0;
    }

    ByteReader open() {
      return new ByteReader(array, offset, length);
    }
  }

  static final int EVERYONE = -1;

  /** A report goes towards everyone, but only as far as it takes to meet all the others. */
  static final int REPORT = -2;

  /** What is made of them there goes the rest of the way. */
  static final int SUMMARY = -3;

  /** Marks a packet that goes ahead of the one that ends the round. */
  static final int EARLY = -1;

  /** In place of a leg: one parcel that does not wait for the round. */
  static final int AT_ONCE = 3;

  boolean isEarly() {
    return earlyCount == EARLY;
  }

  /** The parcels are copied once, into an array of just the right size. */
  byte[] encode(ByteWriter scratch) {
    scratch.clear().writeUnsigned(round).writeByte(leg).writeSigned(earlyCount);
    tally.writeTo(scratch);
    scratch.writeUnsigned(parcels.size());
    int parcelBytes = 0;
    for (Parcel parcel : parcels) {
      scratch.writeSigned(parcel.addressee).writeUnsigned(parcel.length);
      parcelBytes = Math.addExact(parcelBytes, parcel.length);
    }
    ByteWriter out = new ByteWriter(Math.addExact(scratch.size(), parcelBytes));
    out.writeRaw(scratch.array(), 0, scratch.size());
    parcels.forEach(parcel -> out.writeRaw(parcel.array, parcel.offset, parcel.length));
    return out.array();
  }

  static Packet decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    long round = in.readUnsigned();
    int leg = in.readBelow(AT_ONCE + 1);
    int earlyCount = (int) in.readSigned();
    Tally tally = Tally.readFrom(in);
    int[] addressees = new int[in.readCount()];
    int[] lengths = new int[addressees.length];
    for (int i = 0; i < addressees.length; i++) {
      addressees[i] = (int) in.readSigned();
      lengths[i] = in.readBelow(bytes.length);
    }
    List<Parcel> parcels = new ArrayList<>(addressees.length);
    for (int i = 0; i < addressees.length; i++) {
      parcels.add(new Parcel(addressees[i], bytes, in.skip(lengths[i]), lengths[i]));
    }
    return new Packet(round, leg, earlyCount, tally, parcels);
  }
}
