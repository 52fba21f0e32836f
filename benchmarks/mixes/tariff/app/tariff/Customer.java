package tariff;

import baton.Entity;
import baton.Workflow;
import java.util.List;

public final class Customer extends Entity {
  public record Parcel(int zone, int kilos) {}

  /** A quote names the tariff's edition, so that a dispute can be settled. */
  public record Quote(long cents, int edition) {}

  private final int zone;
  private long cents;

  Customer(String key, int zone, long cents) {
    super(key);
    this.zone = zone;
    this.cents = cents;
  }

  @Workflow
  public static void open(int from, int to, long cents) {
    for (int number = from; number < to; number++) {
      new Customer("c" + number, number % Tariff.ZONES, cents);
    }
  }

  @Workflow
  public Quote quote(List<Parcel> parcels) {
    long total = 0;
    int edition = 0;
    for (Parcel parcel : parcels) {
      Tariff.Price price = Tariff.current().price(zone, parcel.zone(), parcel.kilos());
      total += price.cents();
      edition = price.edition();
    }
    return new Quote(total, edition);
  }

  @Workflow
  public Quote send(List<Parcel> parcels) {
    Quote quote = quote(parcels);
    if (quote.cents() > cents) {
      throw new Refused("top up " + (quote.cents() - cents));
    }
    cents -= quote.cents();
    return quote;
  }

  @Workflow
  public long topUp(long amount) {
    return cents += amount;
  }
}
