package baton.engine.replay;

import baton.abi.EntityType;
import baton.engine.run.ValueSlot;

/** A replay's copy of an object, or only its name. */
public final class ReplaySlot extends ValueSlot {
  /** Whether a call has entered it. Otherwise it was only a guess, and may be dropped. */
  boolean isUsed;

  ReplaySlot(EntityType type, String key) {
    super(type, key);
  }

  public ReplaySlot(EntityType type, String key, byte[] stored) {
    super(type, key, stored);
  }
}
