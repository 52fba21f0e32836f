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
record Packet(
    long round, int leg, int earlyCount, RoundCounts roundCounts, List<MessageBundle> bundles) {
  /** Whole messages for one worker or for {@link #EVERYONE}, left where they lie in an array. */
  record MessageBundle(int addressee, byte[] array, int offset, int length) {
    static MessageBundle of(int addressee, ByteWriter messages) {
      return new MessageBundle(addressee, messages.array(), 0, messages.size());
    }

    boolean isForOneWorker() {
      return addressee >= 0;
    }

    ByteReader open() {
      return new ByteReader(array, offset, length);
    }
  }

  static final int EVERYONE = -1;

  /** The addressee of a report, which is forwarded only to the workers that gather all reports. */
  static final int REPORT = -2;

  /**
   * The addressee of the summary that those workers make of the reports, which goes on to all the
   * others.
   */
  static final int SUMMARY = -3;

  /** Marks a packet that goes ahead of the one that ends the round. */
  static final int EARLY = -1;

  /** In place of a leg: one bundle that does not wait for the round. */
  static final int AT_ONCE = 3;

  boolean isEarly() {
    return earlyCount == EARLY;
  }

  /** The bundles are copied once, into an array of just the right size. */
  byte[] encode(ByteWriter scratch) {
    scratch.clear().writeUnsigned(round).writeByte(leg).writeSigned(earlyCount);
    roundCounts.writeTo(scratch);
    scratch.writeUnsigned(bundles.size());
    int bundleBytes = 0;
    for (MessageBundle bundle : bundles) {
      scratch.writeSigned(bundle.addressee).writeUnsigned(bundle.length);
      bundleBytes = Math.addExact(bundleBytes, bundle.length);
    }
    ByteWriter out = new ByteWriter(Math.addExact(scratch.size(), bundleBytes));
    out.writeRaw(scratch.array(), 0, scratch.size());
    bundles.forEach(bundle -> out.writeRaw(bundle.array, bundle.offset, bundle.length));
    return out.array();
  }

  static Packet decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    long round = in.readUnsigned();
    int leg = in.readBelow(AT_ONCE + 1);
    int earlyCount = (int) in.readSigned();
    RoundCounts roundCounts = RoundCounts.readFrom(in);
    int[] addressees = new int[in.readCount()];
    int[] lengths = new int[addressees.length];
    for (int i = 0; i < addressees.length; i++) {
      addressees[i] = (int) in.readSigned();
      lengths[i] = in.readBelow(bytes.length);
    }
    List<MessageBundle> bundles = new ArrayList<>(addressees.length);
    for (int i = 0; i < addressees.length; i++) {
      bundles.add(new MessageBundle(addressees[i], bytes, in.skip(lengths[i]), lengths[i]));
    }
    return new Packet(round, leg, earlyCount, roundCounts, bundles);
  }
}
