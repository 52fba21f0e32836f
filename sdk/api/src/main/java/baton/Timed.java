package baton;

import java.time.Instant;

/**
 * An entity with a timer. It has at most one due time. When that has come, Baton clears it and
 * calls {@link #wake} in a transaction of its own, which is never early and is retried until it
 * commits.
 */
public interface Timed {
  /** To repeat, set the timer again in here. */
  void wake();

  /** Replaces the due time. It is rounded up to a millisecond. */
  default void wakeAt(Instant due) {
    World.current().wakeAt((Entity) this, World.dueMillis(due));
  }

  default void cancelWake() {
    World.current().cancelWake((Entity) this);
  }
}
