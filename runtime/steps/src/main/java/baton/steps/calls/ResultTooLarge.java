package baton.steps.calls;

/** A result's JSON would be too long or too deep, as that of a cycle always is. */
public final class ResultTooLarge extends RuntimeException {
  ResultTooLarge(String message) {
    super(message, null, false, false);
  }
}
