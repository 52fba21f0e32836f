package baton.engine.cluster.port;

/**
 * The {@link Bucket} answers, but a file is missing or has other bytes than were written. To wait
 * does not help, so whoever still has the state writes it anew.
 */
public final class BucketFileLost extends BucketUnavailable {
  public BucketFileLost(String message) {
    super(message);
  }
}
