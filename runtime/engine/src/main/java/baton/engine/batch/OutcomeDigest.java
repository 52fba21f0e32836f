package baton.engine.batch;

import baton.abi.EntityType;
import baton.steps.Outcome;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteSlice;
import baton.steps.calls.Errors;
import baton.steps.calls.ResultDetails;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Hashes a transaction's outcome and the entities that it wrote, for the digest by which a replay
 * checks that it gives the same results as the first run. It is not cryptographic. Digests are in
 * the log, so the function must never change.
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
        position << 1 | (hasCommitted ? 1 : 0),
        new ByteReader(hasCommitted ? body : Errors.withoutTrace(body)));
  }

  /**
   * Of what a reply means: whether it committed, and its result or its error's type. That leaves
   * out an error's message and a result's description, which are only its wording.
   *
   * @param whole what {@link #of} gave for the same reply. Most results are all meaning
   */
  public static long ofMeaning(long position, boolean hasCommitted, byte[] body, long whole) {
    int length = hasCommitted ? ResultDetails.resultLength(body) : Errors.typeLength(body);
    return hasCommitted && length == body.length
        ? whole
        : hash(position << 1 | (hasCommitted ? 1 : 0), new ByteSlice(body, 0, length).reader());
  }

  /** Of one version of an entity. That of an entity which does not exist is zero. */
  public static long ofEntity(EntityType type, String key, ByteSlice canonicalForm) {
    return hash(WriteDigest.seedOf(type, key), canonicalForm.reader());
  }

  private static long hash(long seed, ByteReader in) {
    long hash = HashCommon.murmurHash3(seed) + in.remaining();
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
