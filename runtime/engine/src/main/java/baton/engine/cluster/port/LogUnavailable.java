package baton.engine.cluster.port;

/** The log did not answer in time, or no longer has the record. */
public final class LogUnavailable extends RuntimeException {
  public LogUnavailable(String message) {
    super(message);
  }

  public LogUnavailable(String message, Throwable cause) {
    super(message, cause);
  }
}
