package baton.testkit;

import baton.abi.EntityType;

/** What an entity is known by, whether or not it exists. */
record EntityName(EntityType type, String key) {
  @Override
  public String toString() {
    return type.name() + "/" + key;
  }
}
