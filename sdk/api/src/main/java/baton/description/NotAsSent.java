package baton.description;

/** A value cannot be made as it was sent. The message names the innermost field that holds it. */
public final class NotAsSent extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  private final boolean isChanged;
  private final boolean isLocated;

  public NotAsSent(String reason) {
    this(reason, false, false);
  }

  NotAsSent(String message, boolean isChanged, boolean isLocated) {
    super(message);
    this.isChanged = isChanged;
    this.isLocated = isLocated;
  }

  /** Whether it was made, and came out otherwise. */
  public boolean isChanged() {
    return isChanged;
  }

  NotAsSent in(Class<?> owner, String field) {
    if (isLocated) {
      return this;
    }
    String message =
        isChanged
            ? "making a %s again from its fields changes '%s' (%s), so move that work to a method of its own"
            : "in a %s, '%s' cannot be passed: %s";
    return new NotAsSent(
        message.formatted(owner.getSimpleName(), field, getMessage()), isChanged, true);
  }
}
