package baton.abi.codec;

/** An object that writes and reads itself. It is read by filling in a blank instance. */
public interface Encodable {
  /** What a stand-in for a JDK class holds. */
  default void writeContents(ValueWriter out) {}

  default void readContents(ValueReader in) {}

  /** The application's fields, a superclass's first, and each class's in the order of names. */
  default void writeFields(ValueWriter out) {}

  default void readFields(ValueReader in) {}

  /** Another instance of an application's class, made without running its constructors. */
  default Encodable batonBlank(Blank blank) {
    throw new IllegalStateException(getClass() + " has no blank form");
  }
}
