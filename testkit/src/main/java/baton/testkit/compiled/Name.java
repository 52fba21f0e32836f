package baton.testkit.compiled;

import baton.steps.EntityType;

record Name(EntityType type, String key) {
  @Override
  public String toString() {
    return type.name() + "/" + key;
  }
}
