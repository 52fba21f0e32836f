package kestrel;

import baton.Answer;
import baton.Cancelled;
import baton.Deletable;
import baton.Effect;
import baton.Request;
import baton.Run;
import baton.Workflow;
import java.time.Duration;
import java.time.Instant;

/**
 * Holds seats while a buyer pays by card. It ends with a {@link CardOrder}, or with null and its
 * seats released. A payment that arrives after the hold has run out is refunded.
 */
public final class Reservation extends Run<CardOrder> implements Deletable {
  public record Payment(boolean ok, String ref) {}

  public record Charge(Reservation of, String card, long cents) implements Effect<Payment> {
    /** A token is good for one try. Its length keeps two pairs of texts from giving one key. */
    @Override
    public String idempotencyKey() {
      return "charge-" + of.key() + "-" + card + "-" + card.length();
    }
  }

  public record Refund(Reservation of, String ref) implements Effect<Void> {
    @Override
    public String idempotencyKey() {
      return "refund-" + ref;
    }
  }

  private static final Duration LONGEST_HOLD = Duration.ofMinutes(10);

  private final Event event;
  private final int seats;
  private final Duration lifetime;
  private String card;

  Reservation(String key, Event event, int seats, Duration lifetime) {
    super(key);
    this.event = event;
    this.seats = seats;
    this.lifetime = lifetime;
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
    Reservation reservation = new Reservation(Request.id(), event, seats, lifetime);
    reservation.start();
    return reservation;
  }

  @Override
  protected CardOrder run() {
    Hold hold = event.holdBest(seats, key());
    Instant deadline = Request.time().plus(lifetime);
    Answer<Payment> charge = null;
    try {
      while (await("card", deadline, () -> card != null)) {
        charge = ask(new Charge(this, card, hold.cents()));
        if (await("charge", deadline, charge::isReady) && charge.get().ok()) {
          return new CardOrder(key(), event, hold, charge.get().ref());
        }
        card = null; // The buyer may try another, if there is time.
      }
    } catch (Cancelled byTheBuyer) {
      // This ends like a hold that has run out.
    }
    refuseCancel();
    event.release(hold);
    if (charge != null && await("late", charge).ok()) {
      send(new Refund(this, charge.get().ref()));
    }
    return null;
  }

  /**
   * The card is a token from the payment provider, never a number: the log keeps every argument.
   */
  @Workflow
  public void pay(String card) {
    if (!"card".equals(waitingAt()) || this.card != null) {
      throw new Declined("not payable");
    }
    this.card = card;
  }

  @Workflow
  @Override
  public boolean cancel() {
    return super.cancel();
  }
}
