package kestrel;

import baton.Entity;
import baton.Request;
import baton.Workflow;
import java.util.List;

/** What the seat map calls. The buyer is whoever has signed in, so nobody can name another. */
public final class BoxOffice {
  private BoxOffice() {}

  @Workflow(signedIn = true, readOnly = true)
  public static SeatMaps.BuyersMap map(Event event, int sectionNumber) {
    return SeatMaps.forBuyer(Request.caller().subject(), event, sectionNumber);
  }

  /** Buys exactly those seats with the buyer's first wallet, or none. */
  @Workflow(signedIn = true)
  public static Order pick(Event event, List<Seat> seats) {
    return Checkout.pick(Entity.get(Buyer.class, Request.caller().subject()), 0, event, seats);
  }
}
