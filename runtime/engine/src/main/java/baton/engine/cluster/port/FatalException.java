package baton.engine.cluster.port;

/** The worker cannot go on without risking a wrong answer. Print the message and exit. */
public final class FatalException extends RuntimeException {
  public FatalException(String message) {
    super(message);
  }

  public FatalException(String message, Throwable cause) {
    super(message, cause);
  }
}
