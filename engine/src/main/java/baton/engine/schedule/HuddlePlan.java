package baton.engine.schedule;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.BitSet;

/**
 * Which transactions start again, and on which worker. It is read where it lies in its packet,
 * since in a large cluster each worker asks about only a few of them.
 */
final class HuddlePlan {
  static final int NO_HOST = -1;

  /** A huddle of this size takes several rounds' time. */
  private static final int OVERLOADING_COUNT = 1024;

  private static final int BYTES_PER_HOST = Short.BYTES;
  private static final int MOST_HEAD_BYTES = 16;

  private final int transactionCount;
  private final int largestHost;
  private final int largestCount;
  private final boolean isTiedByChance;
  private final byte[] hosts;
  private final int offset;

  /** Each transaction's host must follow, through {@link #add}. */
  static ByteWriter begin(
      int transactionCount, int largestHost, int largestCount, boolean isTiedByChance) {
    return new ByteWriter(MOST_HEAD_BYTES + BYTES_PER_HOST * transactionCount)
        .writeUnsigned(transactionCount)
        .writeUnsigned(largestHost)
        .writeUnsigned(largestCount)
        .writeBoolean(isTiedByChance);
  }

  static void add(ByteWriter out, int host) {
    out.writeByte(host >> Byte.SIZE).writeByte(host);
  }

  HuddlePlan(ByteReader in) {
    transactionCount = in.readCount();
    largestHost = in.readBelow(Short.MAX_VALUE);
    largestCount = in.readBelow(transactionCount + 1);
    isTiedByChance = in.readBoolean();
    hosts = in.array();
    offset = in.skip((long) BYTES_PER_HOST * transactionCount);
  }

  int hostOf(int transaction) {
    int at = offset + BYTES_PER_HOST * transaction;
    return hosts[at] << Byte.SIZE | Byte.toUnsignedInt(hosts[at + 1]);
  }

  boolean isHuddled(int transaction) {
    return hostOf(transaction) != NO_HOST;
  }

  BitSet hostedBy(int worker) {
    BitSet hosted = new BitSet();
    for (int transaction = 0; transaction < transactionCount; transaction++) {
      if (hostOf(transaction) == worker) {
        hosted.set(transaction);
      }
    }
    return hosted;
  }

  /** The host that the others will wait for, if there is one, or else {@link #NO_HOST}. */
  int overloadedHost() {
    return largestCount >= OVERLOADING_COUNT ? largestHost : NO_HOST;
  }

  /** Whether the largest huddle is much more than the visitors of its busiest object. */
  boolean isTiedByChance() {
    return isTiedByChance;
  }
}
