package baton;

/**
 * An effect that makes its own request, beneath the URL of its receiver.
 *
 * @param <A> what the receiver answers, or {@code Void}
 */
public interface HttpEffect<A> extends Effect<A> {
  /** It is called once, by {@code send}, so every delivery is the same. */
  Http request();
}
