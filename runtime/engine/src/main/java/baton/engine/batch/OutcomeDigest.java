package baton.engine.batch;

import baton.steps.Outcome;
import baton.steps.bytes.ByteReader;
import baton.steps.calls.Errors;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Hashes a transaction's outcome, for the digest by which a replay checks that it gives the same
 * results as the first run. It is not cryptographic. Digests are in the log, so the function must
 * never change.
 */
public final class OutcomeDigest {
  private OutcomeDigest() {}

  /** The JSON of an outcome that has committed or aborted. */
  public static byte[] bodyOf(Outcome outcome) {
    return outcome instanceof Outcome.Committed committed
        ? committed.resultJson()
        : ((Outcome.Aborted) outcome).errorJson();
  }

  public static long of(long position, Outcome outcome) {
    return of(position, outcome instanceof Outcome.Committed, bodyOf(outcome));
  }

  /**
   * An abort's trace does not count, so a cluster and {@code baton dev} replay each other's logs.
   */
  public static long of(long position, boolean hasCommitted, byte[] body) {
    return hash(
        position << 1 | (hasCommitted ? 1 : 0), hasCommitted ? body : Errors.withoutTrace(body));
  }

  private static long hash(long seed, byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    long hash = HashCommon.murmurHash3(seed) + bytes.length;
    while (in.remaining() >= Long.BYTES) {
      hash = HashCommon.murmurHash3(hash ^ in.readLong());
    }
    long tail = 1;
    while (in.hasMore()) {
      tail = tail << Byte.SIZE | in.readByte();
    }
    return HashCommon.murmurHash3(hash ^ tail);
  }
}
