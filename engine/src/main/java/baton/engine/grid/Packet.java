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
record Packet(long round, Leg leg, int earlyCount, Tally tally, List<Parcel> parcels) {
  enum Leg {
    ROW,
    COLUMN,
    /** One parcel that does not wait for the round. */
    AT_ONCE
  }

  /** Whole messages for one worker or for {@link #EVERYONE}, left where they lie in an array. */
  record Parcel(int addressee, byte[] array, int offset, int length) {
    static Parcel of(int addressee, ByteWriter messages) {
      return new Parcel(addressee, messages.array(), 0, messages.size());
    }

    ByteReader open() {
      return new ByteReader(array, offset, length);
    }
  }

  static final int EVERYONE = -1;

  /** Marks a packet that goes ahead of the one that ends the round. */
  static final int EARLY = -1;

  private static final Leg[] LEGS = Leg.values();

  byte[] encode(ByteWriter scratch) {
    scratch.clear().writeUnsigned(round).writeByte(leg.ordinal()).writeSigned(earlyCount);
    tally.writeTo(scratch);
    for (Parcel parcel : parcels) {
      scratch.writeSigned(parcel.addressee).writeUnsigned(parcel.length);
      scratch.writeRaw(parcel.array, parcel.offset, parcel.length);
    }
    return scratch.toByteArray();
  }

  static Packet decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    long round = in.readUnsigned();
    Leg leg = LEGS[in.readBelow(LEGS.length)];
    int earlyCount = (int) in.readSigned();
    Tally tally = Tally.readFrom(in);
    List<Parcel> parcels = new ArrayList<>(2);
    while (in.hasMore()) {
      int addressee = (int) in.readSigned();
      int length = in.readCount();
      parcels.add(new Parcel(addressee, bytes, in.skip(length), length));
    }
    return new Packet(round, leg, earlyCount, tally, parcels);
  }
}
