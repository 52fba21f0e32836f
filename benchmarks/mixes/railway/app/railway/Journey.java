package railway;

import baton.Entity;
import baton.Request;
import baton.Workflow;
import java.util.ArrayList;
import java.util.List;

public final class Journey extends Entity {
  public record Ticket(long cents, List<Long> coupons) {}

  private final Traveller traveller;
  private final List<Leg.Fare> fares;
  private final int party;
  private boolean refunded;

  Journey(String key, Traveller traveller, List<Leg.Fare> fares, int party) {
    super(key);
    this.traveller = traveller;
    this.fares = fares;
    this.party = party;
  }

  @Workflow
  public static long quote(List<String> route) {
    long cents = 0;
    for (String leg : route) {
      cents += Entity.get(Leg.class, leg).fare(1).cents();
    }
    return cents;
  }

  @Workflow
  public static Ticket book(Traveller traveller, List<String> route, int party, long mostCents) {
    List<Leg.Fare> fares = new ArrayList<>();
    List<Long> coupons = new ArrayList<>();
    long cents = 0;
    for (String leg : route) {
      Leg.Fare fare = Entity.get(Leg.class, leg).reserve(party);
      coupons.add(Entity.get(Operator.class, fare.operator()).sell(fare.cents()));
      fares.add(fare);
      cents += fare.cents();
    }
    if (cents > mostCents) {
      throw new Refused("the fare is now " + cents);
    }
    traveller.add(-cents);
    new Journey(Request.id(), traveller, List.copyOf(fares), party);
    return new Ticket(cents, coupons);
  }

  @Workflow
  public long refund() {
    if (refunded) {
      throw new Refused("already refunded");
    }
    refunded = true;
    long cents = 0;
    for (Leg.Fare fare : fares) {
      fare.leg().release(party);
      Entity.get(Operator.class, fare.operator()).refund(fare.cents());
      cents += fare.cents();
    }
    traveller.add(cents);
    return cents;
  }
}
