package baton.engine.scheduler.origin;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.Ticket;
import baton.steps.bytes.ByteSlice;
import java.util.ArrayList;
import java.util.List;

/**
 * Puts a traveller's luggage together again. Its parts come from different owners, so they may
 * arrive in any order, and after the traveller.
 */
final class Deposits {
  private final List<ActorMessage.Deposit> parts = new ArrayList<>();
  private int bytes;
  private byte[] lastLuggage;

  /** Null until the traveller is back. */
  private ActorMessage.Arrived arrived;

  void add(ActorMessage.Deposit part) {
    parts.add(part);
    bytes += part.luggage().length;
  }

  /** Its luggage is copied, since that is a view of a whole envelope. */
  void add(ActorMessage.Arrived last) {
    Ticket ticket = last.ticket();
    lastLuggage = ticket.luggage().toArray();
    arrived =
        new ActorMessage.Arrived(
            ticket.withLuggage(ticket.depositedBytes(), ByteSlice.EMPTY),
            last.hasEnded(),
            last.outcome());
  }

  /** Returns the arrival with all its luggage, or null while something is on its way. */
  ActorMessage.Arrived whole() {
    if (arrived == null || bytes < arrived.ticket().depositedBytes()) {
      return null;
    }
    Ticket ticket = arrived.ticket();
    require(bytes == ticket.depositedBytes(), "each deposit arrives once");
    byte[] luggage = new byte[bytes + lastLuggage.length];
    for (ActorMessage.Deposit part : parts) {
      System.arraycopy(part.luggage(), 0, luggage, part.offset(), part.luggage().length);
    }
    System.arraycopy(lastLuggage, 0, luggage, bytes, lastLuggage.length);
    return new ActorMessage.Arrived(
        ticket.withLuggage(0, ByteSlice.of(luggage)), arrived.hasEnded(), arrived.outcome());
  }
}
