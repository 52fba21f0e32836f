package baton.engine.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * An encoded key with its hash, which is computed once for the look-ups in every layer of the
 * overlay and in the store.
 */
@SuppressWarnings("ArrayRecordComponent")
public record HashedKey(byte[] bytes, long hash) {
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ODD = 0x9E3779B97F4A7C15L;
  private static final long OTHER_ODD = 0xD6E8FEB86659FD93L;

  /** The seed is {@link Store#hashSeed}. */
  public static HashedKey of(byte[] bytes, long seed) {
    return new HashedKey(bytes, hash(bytes, 0, bytes.length, seed));
  }

  public int partition() {
    return Change.partitionOf(bytes);
  }

  /** As {@link Change#typeSummary}. */
  public int typeSummary() {
    return StateKey.typeSummary(bytes, 0, bytes.length);
  }

  /** As {@link Change#nameHash}. */
  public long nameHash(long seed) {
    return hash(bytes, StateKey.nameStart(bytes, 0, bytes.length), bytes.length, seed);
  }

  /**
   * Takes sixteen bytes in each multiplication, both of whose factors depend on the seed. Disks
   * keep hashes with the seed zero, so a change to it needs a new format.
   */
  static long hash(byte[] bytes, int from, int to, long seed) {
    long mask = multiply(seed ^ ODD, OTHER_ODD);
    long hash = (seed + to - from) * ODD;
    if (to - from < Long.BYTES) {
      long word = 0;
      for (int at = from; at < to; at++) {
        word = word << Byte.SIZE | (bytes[at] & 0xFF);
      }
      return multiply(multiply(word ^ mask, hash ^ OTHER_ODD), ODD);
    }
    int last = to - Long.BYTES;
    for (int at = from; at < to; at += 2 * Long.BYTES) {
      long first = (long) LONG.get(bytes, Math.min(at, last));
      long second = (long) LONG.get(bytes, Math.min(at + Long.BYTES, last));
      hash = multiply(first ^ mask, second ^ hash);
    }
    return multiply(hash, ODD);
  }

  private static long multiply(long a, long b) {
    return Math.unsignedMultiplyHigh(a, b) ^ (a * b);
  }
}
