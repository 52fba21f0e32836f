package tpcc;

import baton.Entity;

public final class Item extends Entity {
  private final long priceCents;

  Item(String key, long priceCents) {
    super(key);
    this.priceCents = priceCents;
  }

  long priceCents() {
    return priceCents;
  }
}
