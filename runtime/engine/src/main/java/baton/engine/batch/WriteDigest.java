package baton.engine.batch;

import baton.abi.EntityType;

/** How a batch's digest covers the entities that its calls wrote. */
public enum WriteDigest {
  /** It has only the replies. */
  NONE,
  /** It hashes each entity's canonical form, which takes a walk of all of it. */
  OF_FORMS,
  /** It sums the terms of each entity's content. Only a leader of 0.4.0 asks for that. */
  OF_TERMS;

  /** What sets one entity's hashes apart from another's. */
  public static long seedOf(EntityType type, String key) {
    return ((long) type.number() << Integer.SIZE) + key.hashCode();
  }
}
