package baton.engine.cluster.port;

/**
 * The log's {@link Bucket} did not answer, or a file of it is missing or damaged. The log's streams
 * may be well, so whoever has another source should turn to that.
 */
public final class BucketUnavailable extends LogUnavailable {
  public BucketUnavailable(String message) {
    super(message);
  }

  public BucketUnavailable(String message, Throwable cause) {
    super(message, cause);
  }
}
