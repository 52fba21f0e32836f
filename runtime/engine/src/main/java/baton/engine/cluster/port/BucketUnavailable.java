package baton.engine.cluster.port;

/**
 * The log's {@link Bucket} did not give what was asked. The log's streams may be well, so whoever
 * has another source should turn to that.
 */
public sealed class BucketUnavailable extends LogUnavailable permits BucketFileLost {
  public BucketUnavailable(String message) {
    super(message);
  }

  public BucketUnavailable(String message, Throwable cause) {
    super(message, cause);
  }
}
