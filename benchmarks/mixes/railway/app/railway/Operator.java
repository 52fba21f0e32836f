package railway;

import baton.Entity;
import baton.Workflow;

public final class Operator extends Entity {
  private long cents;
  private long coupons;

  Operator(String key) {
    super(key);
  }

  /** Returns the number of the coupon that the conductor will ask for. */
  long sell(long fareCents) {
    cents += fareCents;
    return ++coupons;
  }

  void refund(long fareCents) {
    cents -= fareCents;
  }

  @Workflow
  public long takings() {
    return cents;
  }
}
