package baton;

/** An entity that acts on the outside world. */
public interface Sender {
  /**
   * Once this transaction is durable, Baton posts the effect to its receiver until an answer
   * commits. Delivery is at least once, and in no order.
   */
  default void send(Effect<?> effect) {
    World.current().send((Entity) this, effect);
  }
}
