package grocer;

import baton.Entity;

/** A receipt, which never changes. Its key comes from a hot counter. */
public class Sale extends Entity {
  /** Its existence says that the sale of the same key was refunded. */
  static class Refund extends Entity {
    final long cents;

    Refund(String key, long cents) {
      super(key);
      this.cents = cents;
    }
  }

  final String shopperKey;
  final long cents;

  Sale(String key, String shopperKey, long cents) {
    super(key);
    this.shopperKey = shopperKey;
    this.cents = cents;
  }
}
