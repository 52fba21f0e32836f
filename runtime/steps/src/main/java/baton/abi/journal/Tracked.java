package baton.abi.journal;

/**
 * A mutable object, or one whose identity the application can observe. It has a field for its
 * {@link MarkWord}. The compiler makes the application's classes implement this, and so do the
 * stand-ins for the JDK's collections.
 */
public interface Tracked extends Restorable {
  long batonMark();

  void batonMark(long mark);

  /** Records every field of the application's, so that later writes in this visit need not. */
  default void saveFields(Journal journal) {}

  @Override
  default void batonRestore(int slot, long number, Object reference) {
    throw new IllegalStateException(getClass() + " has no slot " + slot);
  }
}
