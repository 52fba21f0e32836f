package baton;

/**
 * A record that a {@link Sender} sends to the outside world as JSON.
 *
 * @param <A> what the receiver answers, or {@code Void}
 */
public interface Effect<A> {
  /** Runs in a transaction of its own. It commits at most once for each effect that was sent. */
  default void onAnswer(A answer) {}
}
