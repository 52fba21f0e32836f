package baton.lognode;

import java.util.OptionalInt;

/**
 * Notices that this node has become Kafka's active controller, and tells which node it replaced. A
 * new controller gives every broker a fresh session, even the one whose failure caused the
 * election, and the streams which that broker leads take no appends until the session expires.
 * Knowing who failed lets {@link LogNode} fence it at once.
 */
final class ControllerChangeDetector {
  private final int self;
  private OptionalInt predecessor = OptionalInt.empty();

  ControllerChangeDetector(int self) {
    this.self = self;
  }

  /**
   * Returns the last other leader, once, when this node has become active after it.
   *
   * @param leader empty during an election
   */
  OptionalInt observe(OptionalInt leader, boolean isActive) {
    if (leader.isPresent() && leader.getAsInt() != self) {
      predecessor = leader;
    } else if (isActive) {
      OptionalInt replaced = predecessor;
      predecessor = OptionalInt.empty();
      return replaced;
    }
    return OptionalInt.empty();
  }
}
