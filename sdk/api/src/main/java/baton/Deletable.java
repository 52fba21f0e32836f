package baton;

/** An entity that can be deleted. No other entity may store a reference to one: store its key. */
public interface Deletable {
  /**
   * Cancels the timer and frees the name. Methods that are running finish, but calling the entity
   * again or creating its key in the same request aborts with {@link Unsupported}.
   *
   * @throws IllegalStateException while any of its effects has no answer, and before the end of a
   *     {@link Run}
   */
  default void delete() {
    World.current().delete((Entity) this);
  }
}
