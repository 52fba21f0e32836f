package baton.engine.cluster.port;

/**
 * The {@link Bucket} answers, but is not known to be this cluster's alone. That lasts until an
 * operator acts, so a command gives up at once, and a worker goes on without writing or deleting.
 */
public final class BucketNotOwned extends LogUnavailable {
  public BucketNotOwned(String message) {
    super(message);
  }
}
