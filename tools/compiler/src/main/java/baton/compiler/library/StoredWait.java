package baton.compiler.library;

/**
 * Where a run waits. The compiler makes a subclass for each wait, with a field for each variable
 * that lives across it. An instance of this class itself is a wait that has been dropped, which
 * means that its run is cancelled.
 */
public class StoredWait {
  public StoredWait() {}

  /** Null if the wait has been dropped. */
  public String name() {
    return null;
  }

  /** Whether a migration takes the run from here to a wait of the present code. */
  public boolean isMoved() {
    return false;
  }

  /** Whether a change to the run may end the wait. */
  public boolean hasCondition() {
    return true;
  }
}
