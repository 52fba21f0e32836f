package baton.engine.run;

import baton.abi.EntityType;
import baton.engine.batch.OutcomeDigest;
import baton.engine.batch.WriteDigest;
import baton.steps.Runner;

/**
 * What some consecutive calls did to one entity, as a term of their batch's digest: the hash of the
 * entity after them, less its hash before. This walks the whole entity, and is for the writes that
 * {@link WriteRanges#changeOf} cannot follow.
 *
 * <p>Such terms add up to the same sum however the calls are grouped, and a write that changes
 * nothing adds zero. So the digest depends neither on who cached the entity, nor on where a replay
 * is cut into slices, nor on the journal's entries for temporary objects.
 */
public final class EntityChange {
  private final EntityType type;
  private final String key;
  private final WriteDigest kind;

  /** Null once it has ended. */
  private ValueSlot slot;

  /** Null, or a stored form whose hash has yet to be subtracted. */
  private byte[] before;

  private long digest;

  /** Call it after the first write, and before {@link ValueSlot#keepWrites}. */
  public EntityChange(ValueSlot slot, WriteDigest kind) {
    slot.rebaseHash(kind);
    this.slot = slot;
    this.kind = kind;
    type = slot.type;
    key = slot.key;
    before = slot.hashBase;
    digest = -slot.hashOffset;
    slot.change = this;
  }

  public EntityType type() {
    return type;
  }

  public String key() {
    return key;
  }

  /** Only once it has ended. */
  public long digest() {
    if (slot != null) {
      throw new IllegalStateException("the change of " + slot + " has not ended");
    }
    return digest;
  }

  /** The hash of a stored entity. That of one which does not exist is zero. */
  public static long hashOf(
      Runner runner, WriteDigest kind, EntityType type, String key, byte[] stored) {
    if (stored == null || stored == ValueSlot.ABSENT) {
      return 0;
    }
    return kind == WriteDigest.OF_TERMS
        ? runner.contentHash(WriteDigest.seedOf(type, key), type, key, stored)
        : OutcomeDigest.ofEntity(type, key, runner.canonicalForm(type, key, stored));
  }

  void end(Runner runner) {
    digest -= hashOf(runner, kind, type, key, before);
    long after = presentHash(runner);
    digest += after;
    slot.hashKind = kind;
    slot.hashBase = null;
    slot.hashOffset = after;
    slot.change = null;
    slot = null;
    before = null;
  }

  private long presentHash(Runner runner) {
    if (slot.entity == null) {
      return 0;
    }
    return kind == WriteDigest.OF_TERMS
        ? runner.contentHash(WriteDigest.seedOf(type, key), slot.entity)
        : OutcomeDigest.ofEntity(type, key, runner.canonicalForm(slot.entity));
  }
}
