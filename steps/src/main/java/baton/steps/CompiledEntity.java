package baton.steps;

import baton.Entity;

/**
 * What the application's entity classes extend once compiled. Any instance is a reference to the
 * entity with its class and key, but only the one in the {@link Cell} has the state.
 */
public abstract class CompiledEntity extends Entity {
  /** The number of the concrete class's {@link EntityType}. */
  public final transient int batonTypeNumber;

  protected CompiledEntity(String key, int typeNumber) {
    super(key, Unregistered.INSTANCE);
    batonTypeNumber = typeNumber;
  }
}
