package baton.engine.cluster.port;

/** The worker cannot go on without risking a wrong answer. Print the message and exit. */
public final class Halt extends RuntimeException {
  public Halt(String message) {
    super(message);
  }

  public Halt(String message, Throwable cause) {
    super(message, cause);
  }
}
