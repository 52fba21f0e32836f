package kestrel;

import baton.Entity;
import baton.Workflow;
import java.util.List;

public final class Order extends Entity {
  public record View(
      Buyer buyer, Wallet wallet, Event event, List<Hold> holds, boolean cancelled) {}

  private final Buyer buyer;
  private final Wallet wallet;
  private final Event event;
  private final List<Hold> holds;
  private boolean cancelled;

  Order(String key, Buyer buyer, Wallet wallet, Event event, List<Hold> holds) {
    super(key);
    this.buyer = buyer;
    this.wallet = wallet;
    this.event = event;
    this.holds = List.copyOf(holds);
  }

  /** Frees the seats and returns the cents refunded. */
  @Workflow
  public long cancel() {
    if (cancelled) {
      throw new IllegalStateException("already cancelled");
    }
    long refunded = 0;
    for (Hold hold : holds) {
      event.release(hold);
      hold.payee().pay(wallet, hold.cents());
      buyer.countTickets(-hold.seats().size());
      refunded += hold.cents();
    }
    cancelled = true;
    return refunded;
  }

  @Workflow
  public View view() {
    return new View(buyer, wallet, event, holds, cancelled);
  }
}
