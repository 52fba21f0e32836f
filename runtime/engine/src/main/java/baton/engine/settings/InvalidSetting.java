package baton.engine.settings;

/** A name or a value that is refused. The message is a sentence for the operator. */
public final class InvalidSetting extends RuntimeException {
  private static final long serialVersionUID = 1;

  public InvalidSetting(String message) {
    super(message);
  }
}
