package baton.engine.schedule;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Arrays;

/**
 * Encodes the read and write set that a struck request was found to have. The host that struck it
 * sends this to the request's origin, which claims those keys at the start of the next attempt so
 * that the objects are lent in time.
 */
final class Footprint {
  static final byte[] EMPTY = {};

  /** No key's entry begins with this. */
  private static final int CHAIN = 0;

  private Footprint() {}

  /**
   * Marks the set as incomplete, because the transaction follows a chain of references whose
   * further keys are not known. It must be written first.
   */
  static void markAsChain(ByteWriter out) {
    out.writeByte(CHAIN);
  }

  static boolean isChain(byte[] footprint) {
    return footprint.length > 0 && footprint[0] == CHAIN;
  }

  static void add(ByteWriter out, int typeNumber, String key, boolean writes) {
    out.writeUnsigned((typeNumber + 1L) << 1 | (writes ? 1 : 0)).writeString(key);
  }

  static byte[] join(byte[] first, byte[] second) {
    byte[] both = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, both, first.length, second.length);
    return both;
  }

  /** Claims every key at its owner. */
  static void claim(byte[] footprint, int tag, RoundOutbox outbox) {
    ByteReader in = new ByteReader(footprint);
    in.skipIf(CHAIN);
    while (in.hasMore()) {
      long use = in.readUnsigned();
      Lender.sendClaim(outbox, tag, (int) (use >>> 1) - 1, in.readString(), (use & 1) != 0);
    }
  }
}
