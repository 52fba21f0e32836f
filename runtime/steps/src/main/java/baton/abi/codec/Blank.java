package baton.abi.codec;

/**
 * The parameter of a constructor that the compiler adds to each class, which sets no field and runs
 * none of the application's code. Decoding makes objects with it. It has a message because an
 * exception can only be given one as it is constructed.
 */
public record Blank(String message) {
  static final Blank PLAIN = new Blank(null);
}
