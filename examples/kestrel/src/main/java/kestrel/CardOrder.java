package kestrel;

import baton.Entity;
import baton.Workflow;

/** Seats that were paid for by card. It has the key of its {@link Reservation}. */
public final class CardOrder extends Entity {
  public record View(Event event, Hold hold, String paymentRef) {}

  private final Event event;
  private final Hold hold;
  private final String paymentRef;

  CardOrder(String key, Event event, Hold hold, String paymentRef) {
    super(key);
    this.event = event;
    this.hold = hold;
    this.paymentRef = paymentRef;
  }

  @Workflow
  public View view() {
    return new View(event, hold, paymentRef);
  }
}
