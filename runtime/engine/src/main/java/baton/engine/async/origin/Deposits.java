package baton.engine.async.origin;

import static baton.engine.async.common.Invariants.require;

import baton.engine.async.wire.AsyncMessage;
import baton.engine.async.wire.Ticket;
import baton.steps.bytes.ByteSlice;
import java.util.ArrayList;
import java.util.List;

/**
 * Puts a traveller's luggage together again. Its parts come from different owners, so they may
 * arrive in any order, and after the traveller.
 */
final class Deposits {
  private final List<AsyncMessage.Deposit> parts = new ArrayList<>();
  private int bytes;
  private byte[] lastLuggage;

  /** Null until the traveller is back. */
  private AsyncMessage.Arrived arrived;

  void add(AsyncMessage.Deposit part) {
    parts.add(part);
    bytes += part.luggage().length;
  }

  /** Its luggage is copied, since that is a view of a whole envelope. */
  void add(AsyncMessage.Arrived last) {
    Ticket ticket = last.ticket();
    lastLuggage = ticket.luggage().toArray();
    arrived =
        new AsyncMessage.Arrived(
            ticket.withLuggage(ticket.depositedBytes(), ByteSlice.EMPTY),
            last.hasEnded(),
            last.outcome());
  }

  /** Returns the arrival with all its luggage, or null while something is on its way. */
  AsyncMessage.Arrived whole() {
    if (arrived == null || bytes < arrived.ticket().depositedBytes()) {
      return null;
    }
    Ticket ticket = arrived.ticket();
    require(bytes == ticket.depositedBytes(), "each deposit arrives once");
    byte[] luggage = new byte[bytes + lastLuggage.length];
    for (AsyncMessage.Deposit part : parts) {
      System.arraycopy(part.luggage(), 0, luggage, part.offset(), part.luggage().length);
    }
    System.arraycopy(lastLuggage, 0, luggage, bytes, lastLuggage.length);
    return new AsyncMessage.Arrived(
        ticket.withLuggage(0, ByteSlice.of(luggage)), arrived.hasEnded(), arrived.outcome());
  }
}
