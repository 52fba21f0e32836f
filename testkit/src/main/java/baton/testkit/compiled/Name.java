package baton.testkit.compiled;

import baton.steps.EntityType;

/** What an entity is known by, whether or not it exists. */
record Name(EntityType type, String key) {
  @Override
  public String toString() {
    return type.name() + "/" + key;
  }
}
