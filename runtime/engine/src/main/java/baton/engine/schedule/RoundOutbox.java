package baton.engine.schedule;

import baton.engine.grid.RoundCounts;
import baton.engine.grid.RoundExchange;
import baton.engine.state.Placement;
import baton.steps.bytes.ByteWriter;

/**
 * Collects the messages that this worker sends in the current round, and knows which worker owns
 * each key.
 */
final class RoundOutbox {
  private final int self;
  private final Placement placement;
  private final RoundExchange exchange;
  private int unsentCount;

  RoundOutbox(int self, Placement placement, RoundExchange exchange) {
    this.self = self;
    this.placement = placement;
    this.exchange = exchange;
  }

  int self() {
    return self;
  }

  int workerCount() {
    return placement.workerCount();
  }

  /** The worker that owns the entity with that key, or the record of the request with that ID. */
  int ownerOf(String key) {
    return placement.ownerOf(key);
  }

  /** Begins a message, whose fields the caller must write before it begins another. */
  ByteWriter to(int worker, MessageKind kind) {
    unsentCount++;
    return exchange.to(worker).writeByte(kind.ordinal());
  }

  /**
   * Sends the messages written so far if there are many, so that transmission overlaps with
   * computation. It must not be called in the middle of a message.
   */
  void sendEarlyIfDue() {
    if (unsentCount >= exchange.messagesPerSending()) {
      unsentCount = 0;
      exchange.sendEarly();
    }
  }

  void finishRound(RoundCounts roundCounts) {
    unsentCount = 0;
    exchange.finishRound(roundCounts);
  }
}
