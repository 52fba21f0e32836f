package kestrel;

import baton.Http;
import baton.HttpEffect;

/** The API of a payment provider that was not written for Baton. */
public final class Payments {
  /** What the provider says of a payment. One that is declined at once has no ID. */
  public record Payment(String id, String reference, String status) {}

  /** The body of its webhook. */
  public record Notice(String type, Payment payment) {}

  public record Pay(String sale, String card, long cents) implements HttpEffect<Payment> {
    @Override
    public Http request() {
      return Http.post("payments").form("amount", cents).form("card", card).form("reference", sale);
    }

    @Override
    public String idempotencyKey() {
      return "pay-" + sale;
    }
  }

  public record Inquire(String payment) implements HttpEffect<Payment> {
    @Override
    public Http request() {
      return Http.get("payments", payment);
    }
  }

  public record PayBack(String payment) implements HttpEffect<Void> {
    @Override
    public Http request() {
      return Http.post("payments", payment, "refunds");
    }

    @Override
    public String idempotencyKey() {
      return "pay-back-" + payment;
    }
  }

  static final String PENDING = "pending";
  static final String SUCCEEDED = "succeeded";

  private Payments() {}
}
