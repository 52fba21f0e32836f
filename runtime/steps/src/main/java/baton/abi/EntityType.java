package baton.abi;

/**
 * A concrete entity class. The number means something only within one program, so messages use it
 * and storage uses the simple class name.
 *
 * @param isConstant whether nothing can change such an entity once it is made
 * @param isDeletable whether the class implements {@code Deletable}
 * @param hasPending whether it implements {@code Timed} or {@code Sender}
 */
public record EntityType(
    int number, String name, boolean isConstant, boolean isDeletable, boolean hasPending) {
  public EntityType(int number, String name) {
    this(number, name, false, false, false);
  }
}
