package baton.abi.codec;

import baton.Entity;
import baton.abi.EntityType;

/**
 * Makes the references to entities for one runner. A reference is a stub: an instance of the
 * entity's class that has its key and no state, so that application code can call it as usual.
 */
public final class EntityStubs {
  private final StubFactory factory;
  private String replacementKey;

  public EntityStubs(StubFactory factory) {
    this.factory = factory;
  }

  public Entity stub(EntityType type, String key) {
    return factory.stub(type.number(), replacementKey == null ? key : replacementKey);
  }

  /** Until this is called again with null, every new stub gets that key instead of its own. */
  public void replaceKeys(String key) {
    replacementKey = key;
  }
}
