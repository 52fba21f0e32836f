package kestrel;

import baton.Entity;
import baton.Request;
import baton.Run;
import baton.Workflow;
import java.time.Duration;
import kestrel.Payments.Payment;

/**
 * A signed-in buyer's purchase by card, straight from a browser. The provider takes the payment,
 * and says by a webhook whether it went through. The result is null if it did not.
 */
public final class CardSale extends Run<CardSale.Tickets> {
  public record Tickets(CardSale sale, Hold hold) {}

  private static final int MAX_SEATS = 8;
  private static final Duration PATIENCE_FOR_A_WEBHOOK = Duration.ofMinutes(5);

  private final String buyer;
  private final Event event;
  private final int seats;
  private final String card;

  /** The last that was heard of it. Once it is not pending, it never changes. */
  private Payment payment;

  private boolean isRefunded;

  CardSale(String key, String buyer, Event event, int seats, String card) {
    super(key);
    this.buyer = buyer;
    this.event = event;
    this.seats = seats;
    this.card = card;
  }

  /** The card is a token from the provider. The buyer follows the sale by this request's ID. */
  @Workflow(signedIn = true)
  public static void buy(Event event, int seats, String card) {
    if (seats > MAX_SEATS) {
      throw new Declined("ticket limit");
    }
    new CardSale(Request.id(), Request.caller().subject(), event, seats, card).start();
  }

  /** The webhook. It may come before the answer to the payment itself. */
  @Workflow
  public static void onNotice(Payments.Notice notice) {
    if ("payment.settled".equals(notice.type())) {
      Entity.get(CardSale.class, notice.payment().reference()).hear(notice.payment());
    }
  }

  @Override
  protected Tickets run() {
    refuseCancel(); // The provider may be taking the money.
    Hold hold = event.holdBest(seats, key());
    hear(await("payment", ask(new Payments.Pay(key(), card, hold.cents()))));
    while (!await("webhook", Request.time().plus(PATIENCE_FOR_A_WEBHOOK), this::isSettled)) {
      hear(await("inquiry", ask(new Payments.Inquire(payment.id()))));
    }
    if (Payments.SUCCEEDED.equals(payment.status())) {
      return new Tickets(this, hold);
    }
    event.release(hold);
    return null;
  }

  /** Frees the seats and pays the money back. Only the buyer may ask. */
  @Workflow(signedIn = true)
  public void refund() {
    if (!buyer.equals(Request.caller().subject()) || result().isEmpty() || isRefunded) {
      throw new Declined("not refundable");
    }
    isRefunded = true;
    event.release(result().orElseThrow().hold());
    send(new Payments.PayBack(payment.id()));
  }

  private void hear(Payment news) {
    payment = isSettled() ? payment : news;
  }

  private boolean isSettled() {
    return payment != null && !Payments.PENDING.equals(payment.status());
  }
}
