package baton;

/**
 * A record that a {@link Sender} sends to the outside world as JSON.
 *
 * @param <A> what the receiver answers, or {@code Void}
 */
public interface Effect<A> {
  /** Runs in a transaction of its own. It commits at most once for each effect that was sent. */
  default void onAnswer(A answer) {}

  /**
   * The key by which the receiver tells a repeat, or null for the effect's ID. An effect that a
   * restored cluster sends anew has another ID, so whatever moves money should be named by its own
   * facts, such as {@code "refund-" + payment}. It is called once, by {@code send}.
   */
  default String idempotencyKey() {
    return null;
  }
}
