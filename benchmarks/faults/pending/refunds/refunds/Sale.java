package refunds;

import baton.Effect;
import baton.Entity;
import baton.Request;
import baton.Sender;
import baton.Workflow;

/** Sends refunds in bulk, and charges that tell the provider when they were sent. */
public class Sale extends Entity implements Sender {
  public record Refund(int number) implements Effect<Void> {
    @Override
    public String idempotencyKey() {
      return "refund-" + number;
    }
  }

  public record Charge(long sentMillis) implements Effect<Void> {}

  Sale(String key) {
    super(key);
  }

  /** One entity sends them all, so they lie on one worker. */
  @Workflow
  public static void refund(int first, int count) {
    new Sale("refunded-" + first).refundMore(first, count);
  }

  @Workflow
  public void refundMore(int first, int count) {
    for (int number = first; number < first + count; number++) {
      send(new Refund(number));
    }
  }

  @Workflow
  public static void charge(long sentMillis) {
    new Sale(Request.id()).send(new Charge(sentMillis));
  }
}
