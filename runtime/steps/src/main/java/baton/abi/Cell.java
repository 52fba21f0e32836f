package baton.abi;

import baton.Entity;

/**
 * The slot for one entity's class and key on this worker. It exists whether or not the entity does,
 * so that looking for an absent entity, creating one and deleting one are all reads and writes of a
 * cell.
 */
public class Cell {
  public final EntityType type;
  public final String key;

  /** The instance that has the state, or null. Creation sets it through the journal. */
  public Entity entity;

  /** The entity that was last deleted here, whose methods may still be running, or null. */
  private Deletion deletion;

  private record Deletion(Entity entity, long position) {}

  public Cell(EntityType type, String key) {
    this.type = type;
    this.key = key;
  }

  /** Empties the cell, for the transaction at that position. Only the journal calls this. */
  public final void delete(long position) {
    deletion = new Deletion(entity, position);
    entity = null;
  }

  /** Undoes {@link #delete}. */
  public final void undelete(Entity deleted) {
    entity = deleted;
    deletion = null;
  }

  /** The entity that the transaction at that position has deleted here, or null. */
  public final Entity deletedAt(long position) {
    return deletion != null && deletion.position == position ? deletion.entity : null;
  }

  protected final boolean hasDeletion() {
    return deletion != null;
  }

  /**
   * A cell that outlives its transactions must call this between them. Positions are provisional
   * until a batch is ordered, so another transaction could get the same one, and take the deletion
   * for its own.
   */
  protected final void forgetDeletion() {
    deletion = null;
  }

  @Override
  public final String toString() {
    return type.name() + "/" + key;
  }
}
