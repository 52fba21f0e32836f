package baton.steps;

import baton.Entity;

/** The place of one entity name on this worker, whether or not the entity exists. */
public class Cell {
  public final EntityType type;
  public final String key;

  /** The instance that has the state, or null. Creation sets it through the journal. */
  public Entity entity;

  public Cell(EntityType type, String key) {
    this.type = type;
    this.key = key;
  }

  @Override
  public final String toString() {
    return type.name() + "/" + key;
  }
}
