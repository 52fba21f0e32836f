package kestrel;

import baton.Deletable;
import baton.Effect;
import baton.Entity;
import baton.Request;
import baton.Sender;
import baton.Timed;
import baton.Workflow;
import java.time.Duration;

/**
 * Seats that are held while a buyer pays by card. It ends as a {@link CardOrder} or with its seats
 * released, and is then deleted. A payment that arrives after the hold has run out is refunded.
 *
 * <p>The scenario {@code holds} puts this in the place of Kestrel's, which is a run, to try timers,
 * answers and deletion as an application uses them by hand.
 */
public final class Reservation extends Entity implements Timed, Sender, Deletable {
  public record Payment(boolean ok, String ref) {}

  public record Charge(Reservation of, String card, long cents) implements Effect<Payment> {
    @Override
    public void onAnswer(Payment payment) {
      of.settle(payment);
    }
  }

  public record Refund(Reservation of, String ref) implements Effect<Void> {
    @Override
    public void onAnswer(Void none) {
      of.delete();
    }
  }

  private static final Duration LONGEST_HOLD = Duration.ofMinutes(10);

  private final Event event;
  private final Hold hold;
  private boolean charging;
  private boolean expired;

  Reservation(String key, Event event, Hold hold, Duration lifetime) {
    super(key);
    this.event = event;
    this.hold = hold;
    wakeAt(Request.time().plus(lifetime));
  }

  /** Holds the best seats left for ten minutes. */
  @Workflow
  public static Reservation reserve(Event event, int seats) {
    return reserveFor(event, seats, LONGEST_HOLD);
  }

  /** The same for a shorter time, as when many are waiting for the seats. */
  @Workflow
  public static Reservation reserveFor(Event event, int seats, Duration lifetime) {
    if (lifetime.compareTo(LONGEST_HOLD) > 0) {
      throw new IllegalArgumentException("seats are held for at most " + LONGEST_HOLD);
    }
    return new Reservation(Request.id(), event, event.holdBest(seats, Request.id()), lifetime);
  }

  /**
   * The card is a token from the payment provider, never a number: the log keeps every argument.
   */
  @Workflow
  public void pay(String card) {
    if (charging || expired) {
      throw new Declined("not payable");
    }
    charging = true;
    send(new Charge(this, card, hold.cents()));
  }

  @Override
  public void wake() {
    expired = true;
    event.release(hold);
    if (!charging) {
      delete();
    }
  }

  void settle(Payment payment) {
    charging = false;
    if (!payment.ok()) {
      if (expired) {
        delete();
      }
    } else if (expired) {
      send(new Refund(this, payment.ref()));
    } else {
      new CardOrder(key(), event, hold, payment.ref());
      delete();
    }
  }
}
