package baton.engine.cluster.port;

/** The log did not answer in time, or no longer has the record. */
public sealed class LogUnavailable extends RuntimeException
    permits BucketUnavailable, BucketNotOwned {
  public LogUnavailable(String message) {
    super(message);
  }

  public LogUnavailable(String message, Throwable cause) {
    super(message, cause);
  }
}
