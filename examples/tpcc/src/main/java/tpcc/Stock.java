package tpcc;

import baton.Entity;

/** One item in one warehouse. */
public final class Stock extends Entity {
  private int quantity;
  private long yearQuantity;
  private int orders;
  private int remoteOrders;

  Stock(String key, int quantity) {
    super(key);
    this.quantity = quantity;
  }

  /** Takes some, restocks if few are left, and returns how many there now are. */
  int take(int count, boolean remote) {
    quantity -= count;
    if (quantity < 10) {
      quantity += 91;
    }
    yearQuantity += count;
    orders++;
    if (remote) {
      remoteOrders++;
    }
    return quantity;
  }

  long yearQuantity() {
    return yearQuantity;
  }
}
