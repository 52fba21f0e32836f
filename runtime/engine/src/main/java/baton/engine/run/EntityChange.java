package baton.engine.run;

import baton.abi.EntityType;
import baton.engine.batch.OutcomeDigest;
import baton.steps.Runner;

/**
 * What some consecutive calls did to one entity, as a term of their batch's digest: the hash of the
 * entity after them, less its hash before.
 *
 * <p>Such terms add up to the same sum however the calls are grouped, and a write that changes
 * nothing adds zero. So the digest depends neither on who cached the entity, nor on where a replay
 * is cut into slices, nor on the journal's entries for temporary objects.
 */
public final class EntityChange {
  private final EntityType type;
  private final String key;

  /** Null once it has ended. */
  private ValueSlot slot;

  /** Null if the hash of the value before was known, and has been subtracted. */
  private byte[] before;

  private long digest;

  /** Call it after the first write, and before {@link ValueSlot#keepWrites}. */
  public EntityChange(ValueSlot slot) {
    if (!slot.canBeginChange()) {
      throw new IllegalStateException("the value of " + slot + " before its change is not known");
    }
    this.slot = slot;
    type = slot.type;
    key = slot.key;
    if (slot.hasContentHash) {
      digest = -slot.contentHash;
    } else {
      before = slot.storedOrNull();
    }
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

  void end(Runner runner) {
    if (before != null && before != ValueSlot.ABSENT) {
      digest -= OutcomeDigest.ofEntity(type, key, runner.canonicalForm(type, key, before));
    }
    slot.contentHash =
        slot.entity == null
            ? 0
            : OutcomeDigest.ofEntity(type, key, runner.canonicalForm(slot.entity));
    slot.hasContentHash = true;
    slot.change = null;
    digest += slot.contentHash;
    slot = null;
    before = null;
  }
}
