package baton.steps;

import baton.Entity;
import baton.steps.journal.Journal;
import baton.steps.journal.Restorable;

/** The place of one entity name on this worker, whether or not the entity exists. */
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

  /** Empties the cell through the journal. The position is that of the transaction's facts. */
  public final void delete(Journal journal, long position) {
    Entity deleted = entity;
    Restorable undo =
        (_, _, _) -> {
          entity = deleted;
          deletion = null;
        };
    journal.record(undo, 0, 0, null);
    entity = null;
    deletion = new Deletion(deleted, position);
  }

  /** The entity that the transaction at that position has deleted here, or null. */
  public final Entity deletedAt(long position) {
    return deletion != null && deletion.position == position ? deletion.entity : null;
  }

  protected final boolean hasDeletion() {
    return deletion != null;
  }

  /** A cell that outlives its transactions must do this, since provisional positions repeat. */
  protected final void forgetDeletion() {
    deletion = null;
  }

  @Override
  public final String toString() {
    return type.name() + "/" + key;
  }
}
