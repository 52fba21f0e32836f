package kestrel;

import baton.Index;
import baton.Page;
import baton.Request;
import baton.Workflow;
import java.util.List;

/** "My orders". It lists what was bought here, so that {@link Checkout} pays nothing for it. */
public final class Orders {
  private static final Index<Order> BY_BUYER = Index.named("ordersByBuyer");
  private static final int PAGE_SIZE = 20;

  private Orders() {}

  /** Buys the best seats left with the buyer's first wallet, and lists the order. */
  @Workflow
  public static Order buy(Buyer buyer, Event event, int seats) {
    Order order = Checkout.express(buyer, 0, event, seats).order();
    BY_BUYER.of(buyer).put(List.of(Request.time(), order), order);
    return order;
  }

  /** The first cursor is null. */
  @Workflow(readOnly = true)
  public static Page<Order> newestFirst(Buyer buyer, String cursor) {
    return BY_BUYER.of(buyer).all().reversed().page(cursor, PAGE_SIZE);
  }
}
