package baton.engine.run;

import baton.abi.EntityType;
import baton.engine.batch.OutcomeDigest;
import baton.engine.batch.WriteDigest;
import baton.steps.Runner;
import baton.steps.bytes.ByteSlice;

/**
 * What some consecutive calls did to one entity, as a term of their batch's digest: the hash of the
 * entity after them, less its hash before. Owners, hosts and replays all hash in this one way,
 * since two ways that disagree would stop the cluster.
 *
 * <p>Such terms add up to the same sum however the calls are grouped, and a write that changes
 * nothing adds zero. So the digest depends neither on who cached the entity, nor on where a replay
 * is cut into slices, nor on the journal's entries for temporary objects.
 */
public final class EntityChange {
  /** See {@link #mayHaveBeenSummedOtherwise}. */
  record Hash(WriteDigest kind, long value, boolean holdsListView) {}

  private final EntityType type;
  private final String key;
  private final WriteDigest kind;

  /** Null once it has ended. */
  private ValueSlot slot;

  /** Null, or a stored form whose hash has yet to be subtracted. */
  private byte[] before;

  private long digest;
  private boolean holdsListView;

  /** Call it after the first write, and before {@link ValueSlot#keepWrites}. */
  public EntityChange(ValueSlot slot, WriteDigest kind) {
    if (!slot.canBeginChange(kind)) {
      throw new IllegalStateException("the value of " + slot + " before its change is not known");
    }
    this.slot = slot;
    this.kind = kind;
    type = slot.type;
    key = slot.key;
    if (slot.hash != null && slot.hash.kind() == kind) {
      digest = -slot.hash.value();
      holdsListView = slot.hash.holdsListView();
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

  /**
   * Whether a host of 0.4.0 may have logged another sum. It followed the undo log, where a view of
   * a list goes stale without an entry.
   */
  public boolean mayHaveBeenSummedOtherwise() {
    return holdsListView;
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

  /** If {@code encodes}, the slot also gets its stored form, and one walk mostly serves both. */
  void end(Runner runner, boolean encodes) {
    digest -= hashOf(runner, kind, type, key, before);
    holdsListView |= before != null && before != ValueSlot.ABSENT && metListView(runner);
    long after = presentHash(runner, encodes ? slot.encode(runner) : null);
    digest += after;
    slot.hash = new Hash(kind, after, slot.entity != null && metListView(runner));
    holdsListView |= slot.hash.holdsListView();
    slot.change = null;
    slot = null;
    before = null;
  }

  private boolean metListView(Runner runner) {
    return kind == WriteDigest.OF_TERMS && runner.lastHashMetListView();
  }

  private long presentHash(Runner runner, byte[] encoded) {
    if (slot.entity == null) {
      return 0;
    } else if (kind == WriteDigest.OF_TERMS) {
      return runner.contentHash(WriteDigest.seedOf(type, key), slot.entity);
    }
    ByteSlice form =
        encoded == null
            ? runner.canonicalForm(slot.entity)
            : runner.canonicalForm(encoded, slot.entity);
    return OutcomeDigest.ofEntity(type, key, form);
  }
}
