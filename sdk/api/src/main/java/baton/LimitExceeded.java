package baton;

/**
 * The request used too many calls, loop turns or bytes, or too long a key. Limits are counted,
 * never timed.
 */
public final class LimitExceeded extends Abort {
  public LimitExceeded(String message) {
    super(message);
  }
}
