package baton.engine.schedule;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Arrays;

/** The keys that a request is known to need, packed for the way from a host to its origin. */
final class Footprint {
  static final byte[] EMPTY = {};

  private Footprint() {}

  static void add(ByteWriter out, int typeNumber, String key, boolean writes) {
    out.writeUnsigned((long) typeNumber << 1 | (writes ? 1 : 0)).writeString(key);
  }

  static byte[] join(byte[] first, byte[] second) {
    byte[] both = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, both, first.length, second.length);
    return both;
  }

  /** Claims every key at its owner. */
  static void claim(byte[] footprint, int tag, Mail mail) {
    for (ByteReader in = new ByteReader(footprint); in.hasMore(); ) {
      long use = in.readUnsigned();
      Lender.sendClaim(mail, tag, (int) (use >>> 1), in.readString(), (use & 1) != 0);
    }
  }
}
