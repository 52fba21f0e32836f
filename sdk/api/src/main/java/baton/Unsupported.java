package baton;

/** The request broke a rule of the programming model where the compiler could not tell. */
public final class Unsupported extends Abort {
  public Unsupported(String message) {
    super(message);
  }
}
