package baton.client;

/**
 * The call was malformed, unauthorised, unknown or too large, or its ID was taken. It never ran.
 */
public final class Rejected extends RuntimeException {
  private final String reason;

  Rejected(String reason, String message) {
    super(message);
    this.reason = reason;
  }

  /** One of "malformed", "unauthorized", "forbidden", "unknown", "conflict" and "too_large". */
  public String reason() {
    return reason;
  }
}
