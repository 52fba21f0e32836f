package baton.abi.codec;

/**
 * An exception class of the application's. The compiler adds these methods, to reach what {@code
 * Throwable} keeps private without calling the application's overrides.
 */
public interface EncodableThrowable extends Encodable {
  /** The message that was given to the constructor, whatever {@code getMessage} says now. */
  String batonMessage();

  default boolean batonIgnoresSuppressed() {
    return false;
  }

  Throwable batonCause();

  void batonCause(Throwable cause);
}
