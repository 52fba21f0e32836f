package baton.abi.codec;

import baton.Entity;

/** Sees each object with an identity that a {@link ValueWriter} meets, and may change its mark. */
public interface ObjectVisitor {
  /** Writes everything as it is. */
  ObjectVisitor PLAIN = (_, _) -> true;

  /**
   * Returns whether to go into the object. {@code holder} is the collection of which the object is
   * a private part, or else null.
   */
  boolean meet(Object value, Object holder);

  /** Meets an object that has no encoding, and returns whether to carry on without it. */
  default boolean tolerate(Object value) {
    return false;
  }

  /** Meets a value such as a {@link ValueRecord}, in a walk that enters constants. */
  default void meetWithoutIdentity(Object value) {}

  /** Meets a reference to an entity that can be deleted. */
  default void meetDeletable(Entity reference) {}
}
