package baton.engine.schedule;

import baton.engine.grid.Exchange;
import baton.engine.grid.Tally;
import baton.engine.state.Placement;
import baton.steps.bytes.ByteWriter;

/** Addresses messages for the next round. */
final class Mail {
  private final int self;
  private final Placement placement;
  private final Exchange exchange;
  private int unsentCount;

  Mail(int self, Placement placement, Exchange exchange) {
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

  /** Of an entity with that key, or of the record of a request with that ID. */
  int ownerOf(String key) {
    return placement.ownerOf(key);
  }

  /** Begins a message, whose fields the caller must write before it begins another. */
  ByteWriter to(int worker, MessageKind kind) {
    unsentCount++;
    return exchange.to(worker).writeByte(kind.ordinal());
  }

  /**
   * Lets the network carry a long step's messages while the step goes on. Only between messages.
   */
  void sendEarlyIfDue() {
    if (unsentCount >= exchange.messagesPerSending()) {
      unsentCount = 0;
      exchange.sendEarly();
    }
  }

  void finishRound(Tally tally) {
    unsentCount = 0;
    exchange.finishRound(tally);
  }
}
